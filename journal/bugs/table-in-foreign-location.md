# `drop` could delete the metadata of another engine's table

- **Found by:** reading the fix of [an interrupted copy](interrupted-copy-not-droppable.md).
- **Symptom:** `copy --to`, or a job, accepted the location of a catalog's table. A `drop` there then deleted that table's metadata files.
- **Cause:** `drop` takes a job state as proof that a location is Stagewrite's, and nothing checked the location before the first state.
- **Fix:** `NewTableChecker` refuses a location that has a metadata file without Stagewrite's checksum, and no job state.
- **Cost:** One listing when a table is created or copied, beside the others.
- **Test:** `TableCopierTest.locationOfAnotherEngineIsRefusedForCopyAndJob`. Without the fix the copy succeeded.

An independent tester (a model) then found that an abort or timeout during planning still wrote a state there. `abortUnopenedJob` now makes
the same check, so such a job runs until its planning ends, and is then refused. The test's new assertion failed before.
