# An aborted statement blocked its script

- **Found by:** the project; it was a known issue.
- **Symptom:** After `job abort`, or `gc` after seven days, the script exited 7 for ever. A new id repeated its earlier writes.
- **Cause:** A statement had one job id, and ABORTED is final.
- **Fix:** With `--restart`, the statement runs under the first of `ID-N`, `ID-N.attempt-2`, ... whose job is not ABORTED. Only the table's states decide,
  so at most one of them commits, also after a loss of the script's record. `copy` keeps aborted states, and so the sequence.
- **Rejected:** Reopening the aborted job, because cleanup and the coordinators rely on a final state. An attempt number in the script's record, which can be lost, and which a script without a warehouse lacks.
- **Scope:** A script of one statement keeps one job. dbt restarts every append and takes another id after an abort, so a replaced job would double its rows.
- **Cost:** One GET for each write of a script with several statements.
- **Tests:** `AbortedStatementTest`.
