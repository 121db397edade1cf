# Spark mixed two computations of a persisted RDD

Found by an independent tester (a model), testing the clients. An executor was lost before `save`, and a second persisted RDD
still held rows of the first computation. Eviction during the write, a known issue of 0.2.0, had the same effect.

**Cause.** The guard filled an RDD before it looked at its locations, and watched only executors.

**Fix.** `RddGuard` looks for a loss in every persisted RDD with several readers: a missing partition, an ended executor that ran
one of its stages, or a dropped block in `SchedulerHistory`. It then discards the RDDs, shuffles and cached DataFrames that derive
from it, once. An eviction during the write repeats the query with the RDD on disk. Discarding without evidence was rejected,
because two writes of one random cache would then differ.

**Open.** Spark keeps only the current blocks. A partition that was evicted and computed again before the application's first
write leaves no evidence, and neither does the lineage behind `collect()` or a checkpoint.

**Test.** `CacheRecomputationTest`.
