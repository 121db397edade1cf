# Spark refused a cache's RDD because an earlier query had broadcast the cache

**Found by** an independent tester (a model) of the fixes of the Spark connector.

**Symptom.** Two broadcasts of a `count()` filled a random or replicated cache, and the write of its RDD was refused without a fault. It was a regression.

**Cause.** Every earlier broadcast counted as one that the RDD may hold.

**Fix.** For a cache that only RDDs read, the broadcasts of `count()`, `show()` and writes do not count, unless a later persisted RDD can hold them.

**Open.** An RDD can share the plan of a collected DataFrame, so the broadcasts of other actions still count. `acceptsTheRddOfACacheThatOnlyACollectHasBroadcast` is expected to fail. Comparing a replicated cache's copies would not help, since both can be replicas of the second computation.

**Test.** `CacheRecomputationTest.acceptsTheRddOfACacheThatOnlyACountHasBroadcast` was refused without the fix.
