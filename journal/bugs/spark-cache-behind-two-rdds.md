# Spark mixed a cache with its broadcast if both were behind RDDs

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** After the loss of an executor, a version had 1005 rows with 756 ids instead of 1000.

**Cause.** `BroadcastCaches` listed only the caches in the query's plan.

**Fix.** It also lists those in the lineages of the query's RDDs, and the write checks them again before its commit.

**Cost.** After a loss, the RDD of an irreproducible cache is also refused if only an earlier query broadcast that cache.

**Open.** A cache that only broadcasts read is in no lineage, and Spark does not record which RDD holds a broadcast. `publishesOneComputationOfTwoBroadcastsBehindRdds` is expected to fail.

**Test.** Three forms of `CacheRecomputationTest.refusesTwoComputationsOfACacheAndItsBroadcast` failed without the fix.
