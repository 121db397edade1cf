# A Spark write discarded an intact cache

Found by an independent tester (a model), retesting the Spark connector. Without any fault, a write computed a cached DataFrame
with random keys again, so a fact table and its dimension table had no key in common. No release had the bug.

**Cause.** `RddGuard` treats a persisted RDD with missing partitions as a loss, also if it was never computed. It then cleared every
derived cache that had been declared by then, even one that was filled afterwards.

**Fix.** It clears a cache only if that held blocks or shuffles at the loss, or scans an RDD whose blocks or shuffle were discarded.

**Open.** A partly computed RDD, as after `show()`, still looks like a loss. After a real loss, a complete derived cache is still
computed again, because the query would otherwise mix two computations.

**Test.** `CacheRecomputationTest.keepsACacheThatWasFilledAfterItsRdd`.
