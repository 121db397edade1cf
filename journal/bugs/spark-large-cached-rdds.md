# Spark refused a join of cached RDDs that did not fit in memory

Found by an independent tester (a model), retesting the Spark connector. A join of four such RDDs, or of one with `observe`, failed
without any fault. No release had the bug.

**Cause.** `RddGuard` added the disk to the storage level of one RDD and then threw, which used up one execution of the query.

**Fix.** It fills the RDD again at once, and discards what was derived from the earlier blocks.

**Test.** `CacheRecomputationTest.addsTheDiskToAnRddWithoutRepeatingTheQuery`.
