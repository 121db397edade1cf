# An expiry that outlasted a drop marked a new job as committed

Found by an independent tester (a model), testing the leads of earlier tests. That job then reported success without being
published.

**Cause.** It recorded the result in its old head on any OPEN state, which it had read later.

**Fix.** An unfinished state is reconciled only with a head that was read after it, and a state of another table or version stops
the expiry.

**Test.** `ReplacedTableTest.expiryDoesNotCommitNewJobWithSameId`, and `model/drop.pml`.
