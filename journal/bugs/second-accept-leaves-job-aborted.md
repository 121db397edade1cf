# Accepting a later pointer again left an expired, published job aborted

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The advised run under a new id doubled its rows.

**Cause.** `repair` committed only the jobs of retained snapshots.

**Fix.** A state without a result, or a corrupt one, is replaced by its second copy if the accepted history includes that.

**Test.** `RestoreTest.acceptingLaterPointerAgainCommitsItsExpiredJobs`.
