# Spark skipped a write with other slices behind a DataFrame's RDD

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** Under a committed job id, `parallelize(rows, 6).mapPartitions(f).toDF().rdd` was skipped as a retry of the same with five slices.

**Cause.** The digest of a lineage with a DataFrame's RDD omitted the slices.

**Fix.** It has them too. Spark SQL's own slices and its conversion of rows do not count, so that a retry on a cluster of another size stays equal.

**Test.** `RetriedRddTest.comparesTheSlicesOfAListBehindTheRddOfADataFrame` failed without the fix.
