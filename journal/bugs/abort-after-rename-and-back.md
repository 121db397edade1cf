# `job abort` aborted a job that had committed under another name of its table

- **Found by:** an independent tester (a model), retesting the table fixes.
- **Symptom:** After a rename, a commit, an expiry and a rename back, `job abort` reported ABORTED for published rows.
- **Cause:** `JobStateMachine.abortJob` read only the OPEN state under the first name.
- **Fix:** It reads the states under the table's other names, and records their commit instead.
- **Test:** `CatalogJobIdTest.abortReportsCommitUnderAnotherName`.
