# A Spark write discarded an intact cache

Found by an independent tester (a model), retesting the Spark connector. Without any fault, a write computed a cached DataFrame
with random keys again, so a fact table and its dimension table had no key in common. No release had the bug.

**Cause.** `RddGuard` treats a persisted RDD with missing partitions as a loss, also if it was never computed. It then cleared every
derived cache that had been declared by then, even one that was filled afterwards.

**Fix.** It clears a cache only if that held blocks or shuffles at the loss, or scans an RDD whose blocks or shuffle were discarded.
If such a cache is complete and has a nondeterministic expression, the write is refused and the cache is kept.

**Cost.** That refusal also occurs if the RDD is deterministic, which Spark cannot tell.

**Open.** A partly computed RDD, as after `show()`, still looks like a loss. After a loss, a derived persisted RDD, or a cache whose
random function is not marked as nondeterministic, is still computed again, because the query could otherwise mix two computations.

**Test.** `CacheRecomputationTest`: `keepsACacheThatWasFilledAfterItsRdd` and `refusesToDiscardACompleteNondeterministicCache`.
