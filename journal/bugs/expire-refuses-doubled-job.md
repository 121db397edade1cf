# `expire` refused a table in which one job id was published twice

Found by an independent tester (a model), retesting the recovery fixes. Release 0.1.0 could publish a job twice after its state was
lost. Every `expire` of such a table exited with 4. No release had this regression.

**Cause.** The check against a replaced table took a state that names another version than the job's first snapshot for the state
of a later table.

**Fix.** If the versions differ, `expire` reads the head again, after the state, and compares the tables' UUIDs.

**Test.** `RestoreTest.expiresVersionsOfJobThatWasPublishedTwice`.
