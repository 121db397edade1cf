# A repeated script of release 0.4.0 reported success without evidence

- **Found by:** the project; they were two known issues.
- **Symptom:** The table of an `IF [NOT] EXISTS` statement was dropped and created, or restored, and the repetition exited 0. A changed input of a table that the script had dropped gave only a warning.
- **Cause:** The record does not say which statements ran, so one without a job counted as skipped. That release's `DROP` also kept no inventory.
- **Fix:** A creation counts as skipped only if the table is the one that it found: its location has no tombstone, it has a later job of the script, or a committed job from before the script's first job.
  An alteration counts as skipped only if the table is absent, or a later statement created it. Otherwise the script exits 2 with `JOB_UNDONE`. A finished script whose dropped job read an input, and has no inventory, exits 2.
- **Regression:** The first fix looked for an earlier snapshot, so an expiry caused a false `JOB_UNDONE`. An independent tester (a model) found it. A job's state outlasts its snapshot.
- **Cost:** A correct repetition is refused where the evidence is missing. The error says that the statement may have been skipped.
- **Tests:** `ScriptOutcomeTest.recordOfVersion3DoesNotHide*`, `skippedCreationInARecordOfVersion3IsConfirmedAfterAnExpiry` and `droppedJobWithoutAnInventoryIsNotConfirmed`.
