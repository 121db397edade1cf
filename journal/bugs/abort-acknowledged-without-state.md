# An abort was acknowledged although a catalog's denial kept it from being stored

**Found by** an independent tester (a model) of the fixes of tables. It was a regression of [an earlier fix](timeout-at-refused-location.md).

**Cause.** Every `INVALID_INPUT` counted as a refused location. **Fix.** It counts only outside a catalog, and if the job has no state.

**Test.** `SubmissionOutcomeTest.abortThatCannotReadStateIsNotAcknowledged` got no error without the fix.
