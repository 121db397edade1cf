# A repeated copy left a backup that asked for repair

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** If the source had lost an expired job's state, the target kept its own, which named a version that it no longer had.

**Fix.** `StateCopier` replaces it by the state's second copy.

**Test.** `TableCopierTest.repeatedCopyExpiresJobWhoseSourceStateIsLost` failed without the fix.
