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

"$stagewrite" job open "${job[@]}" --adaptive "$@" >/dev/null

# Divides each interval of batch indexes, such as 0-9, into one range for each process.
divide_intervals() {
  local interval first last size
  for interval in "$@"; do
    first=${interval%-*} last=${interval#*-}
    for ((size = (last - first) / process_count + 1; first <= last; first += size)); do
      echo "$first-$((first + size <= last ? first + size - 1 : last))"
    done
  done
}

# Each round runs the query stages whose dependencies are staged.
while true; do
  status=$("$stagewrite" job status "${job[@]}")
  IFS=', ' read -ra intervals <<<"$(sed -n 's/^runnableBatches: \([0-9]\)/\1/p' <<<"$status")"
  ((${#intervals[@]} > 0)) || break
  divide_intervals "${intervals[@]}" |
    xargs -P "$process_count" -n 1 "$stagewrite" job run-batch "${job[@]}" --index >/dev/null
done
"$stagewrite" job commit "${job[@]}"
