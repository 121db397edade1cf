#!/usr/bin/env bash
# Runs a job with xargs as the scheduler and no coordinator. Run it again after any failure: staged
# batches are skipped, and a committed job is only reported.
#
# usage: examples/parallel-shell.sh TABLE JOB_ID JOB_OPEN_OPTION...
#   examples/parallel-shell.sh /tmp/invoices nightly-1 --sql-file query.sql --input events=/data/events
set -euo pipefail
stagewrite=${STAGEWRITE:-$(dirname "${BASH_SOURCE[0]}")/../bin/stagewrite}
process_count=${PROCESS_COUNT:-4}
job=(--table "$1" --job-id "$2")
shift 2

opened=$("$stagewrite" job open "${job[@]}" "$@")
batch_count=$(sed -n 's/^batchCount: //p' <<<"$opened")
intermediate_count=$(sed -n 's/^intermediateBatchCount: //p' <<<"$opened")

# Runs the batches from index $1 up to, but not including, index $2: one range for each process.
run_batches() {
  local size=$((($2 - $1 + process_count - 1) / process_count)) first
  ((size > 0)) || return 0
  for ((first = $1; first < $2; first += size)); do
    echo "$first-$((first + size < $2 ? first + size - 1 : $2 - 1))"
  done | xargs -P "$process_count" -n 1 "$stagewrite" job run-batch "${job[@]}" --index >/dev/null
}

# A query that groups by a key has a first stage, which must finish before the second starts.
run_batches 0 "$intermediate_count"
run_batches "$intermediate_count" "$batch_count"
"$stagewrite" job commit "${job[@]}"
