# Spark skipped a write that differed only in the slices of a list

**Found by** a developer (a model) of the Spark connector.

**Symptom.** Under a committed job id, `parallelize(rows, 4).mapPartitions(f)` was skipped as a retry of `parallelize(rows, 3).mapPartitions(f)`.

**Cause.** The digest omitted the slices, because their default depends on the size of the cluster.

**Fix.** Slices other than the default parallelism count if a function can see whole partitions. In PySpark that is every function but
`map`, `flatMap` and `filter`. So `createDataFrame(list)` can still be retried while executors come and go.

**Cost.** The retry of such a function is refused if the slices equal the default parallelism in only one of the two writes.

**Test.** `RetriedRddTest.comparesTheSlicesOfAListWhoseFunctionReadsPartitions` was skipped without the fix. Also eight programs in PySpark 4.1.2.
