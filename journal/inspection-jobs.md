# Checks, `query` and `verify` at full size

All three copied the table to one machine, and a check saw only the job's own rows, so a uniqueness check passed while an append
added duplicates. The options below were compared on paper; only the last was built.

| Option | Problem |
|---|---|
| Further stages of the checked job | They cannot run again on a new head, and `query` has no job |
| A temporary table | It needs a location outside every table, and its own cleanup |
| A job of the same table that is never committed (chosen) | One small state stays for each large inspection |

Such a job gets planning, pruning, scheduling, failover and cleanup as they are. The committer has already written the candidate's
manifests, so one more metadata file makes the unpublished version an ordinary Iceberg input. The check runs between the candidate
and the intent, so the pointer's `If-Match` proves that it saw the head that is replaced.

A job writes, which `query` did not need before. So inspections below 256 MB, after pruning, stay in one process.
