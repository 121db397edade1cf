# Spark mixed a cache with an RDD's broadcast of its earlier computation

**Found by** an independent tester (a model) of the clients.

**Symptom.** A cache with generated keys was read directly, and through the RDD of a join that broadcast it. After the loss of an executor the
version had 200 keys for 100 rows.

**Cause.** A broadcast is in no lineage, so the connector repeated the query with a new cache while the RDD kept the old rows.

**Fix.** `BroadcastCaches` finds such caches in Spark's records of broadcast jobs. The write is refused if one was computed again, since
nothing can rebuild the RDD's broadcast.

**Cost.** The records do not say which RDD holds a broadcast. So after a loss a write is also refused, and no longer repeated, if its
irreproducible cache was broadcast by another query before one of its DataFrame RDDs was created.

**Open.** The job of a scalar subquery has no tag, and looks like that of `collect()`.
`publishesOneComputationOfACacheAndASubqueryBehindAnRdd` is expected to fail. Spark drops old jobs (`spark.ui.retainedJobs`).

**Test.** `CacheRecomputationTest.refusesTwoComputationsOfACacheAndItsBroadcast` had no refusal without the fix.
