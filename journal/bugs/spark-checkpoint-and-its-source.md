# A Spark write mixed a checkpoint with a new computation of its source

- **Found by:** the project; it was a known issue.
- **Symptom:** One half of a random split is a checkpoint, and the other is read from a cached DataFrame or a persisted RDD that has lost a partition. The version lacks some rows, and has others twice.
- **Cause:** A checkpoint truncates its lineage, so the write's plan is that of a union with an unrelated checkpoint.
- **Fix:** RDD ids grow, so a checkpoint can hold the rows of any RDD with a lower id, and of no other. An irreproducible cached DataFrame that is older than a checkpoint of the query is [pinned](../spark-recomputation.md),
  and refused only after a real loss. Spark does not count the computations of a persisted RDD, so a query that reads one and a later checkpoint is refused.
- **What failed:** The first fix missed a cache that the query reads through another cache, as an independent tester (a model) showed. Such a nested cache is now guarded too (`refusesALostCacheBelowAnotherCacheAndBehindACheckpoint`).
- **Cost:** That refusal also hits a checkpoint that is unrelated to the RDD. An eager `localCheckpoint()` on the RDD's DataFrame avoids it. A lazy checkpoint counts only once it is filled, so only the second write with it is refused.
- **Options:** Spark's status store names the RDDs of a checkpoint's job, but drops old jobs, and cannot tell a lazy checkpoint's ancestors from its siblings.
- **Test:** `CacheRecomputationTest.refusesTwoComputationsOfACacheAndItsCheckpoint` and `refusesAPersistedRddThatALaterCheckpointMayHold` published without the fix.
- **Open:** A persisted RDD can also be behind the finished broadcast of a DataFrame's RDD (`knownIssueBroadcastAndItsSourceAreOneComputation`). The same rule would refuse every stream that joins a persisted RDD,
  because each micro-batch is such an RDD, and a later one. Two checkpoints of one source are two inputs.
- **Open:** A cache that was cleared after the checkpoint has new buffers with a higher id, so the rule misses it. The connector itself clears caches when it repeats an earlier write's query
  (`knownIssueCheckpointAndItsClearedCacheAreOneComputation`; found by an independent tester, a model). A fix must remember the ids of cleared buffers across Spark's copies of a cache; none was tried.
