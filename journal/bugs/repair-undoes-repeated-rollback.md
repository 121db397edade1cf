# repair undid a rollback that had been repeated after a kill

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `rollback` was killed before its pointer record, and repeated with exit code 0. After the loss of the pointer, `repair` made the undone version current.

**Cause.** A `rollback`, `tag` or `expire` with nothing to change did not create the missing record. **Fix.** `VersionManager.applyChange` does.

**Test.** `TableRepairerTest.keepsRollbackThatWasRepeatedAfterItsPointerUpdate` failed on the version without the fix.
