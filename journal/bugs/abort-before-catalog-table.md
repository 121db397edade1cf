# A job that was aborted before its catalog table existed had no readable outcome

- **Found by:** an independent tester (a model), retesting the table fixes.
- **Symptom:** `job abort`, `job status` and `run` exited 2, and blamed an earlier table.
- **Cause:** Such a state has no table UUID. `JobOpener` allowed for that, and `JobStateMachine.findState` did not.
- **Fix:** Both use `isAbortedBeforeTableCreation`.
- **Test:** `CatalogJobIdTest.jobAbortedBeforeItsTableExistsStaysAborted`.
