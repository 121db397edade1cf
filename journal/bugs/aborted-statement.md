# An aborted statement blocks its script

- **Status:** Open. A fix was undone, because it [published aborted jobs](resent-restart-undoes-abort.md).
- **Found by:** the project.
- **Symptom:** After `job abort`, or `gc` after seven days, the script exits 7 for ever. A new id repeats its earlier writes. The error therefore names the statement from which to continue.
- **Cause:** A statement has one job id, and ABORTED is final.
- **Tried:** With `--restart`, the statement ran under the first of `ID-N`, `ID-N.attempt-2`, ... whose job was not ABORTED.
- **Rejected:** Reopening the aborted job, because cleanup and the coordinators rely on a final state. An attempt number in the script's record, which can be lost, and which a script without a warehouse lacks.
- **What a fix needs:** The user must name the aborted job, which is a new option in every client.
- **Test:** `known-issues/aborted_statement_blocks_script.py`.
