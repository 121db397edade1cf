# Spark skips a write that differs only in the partition count before `mapInArrow`

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Under a committed job id, `mapInArrow` over 4 partitions is skipped as a retry of the same function over 3, although its rows
differ. The count can come from `range`, `repartition` or `parallelize`.

**Cause.** `QueryDigest` omits `numSlices` and `repartition`, and `RddDigest.canDependOnSlices` sees only the functions of RDDs.

**Fix.** Open, not tried. Committed jobs store the digest, so adding the count would refuse their true retries, and also retries whose count
follows the size of the cluster.

**Test.** `ReusedJobIdTest.comparesThePartitionCountBeforeADataFrameFunction` is expected to fail.
