# Open: Spark refuses a retry with explicit slices, and a union with a newer collect()

**Found by** an independent tester (a model) of the fixes of the Spark connector.

**Slices.** The retry of `parallelize(rows, 2).toDF().rdd.mapPartitions(f)` is refused after the default parallelism changes from 2 to 3. Spark does not record whether a count was explicit. Undoing the [comparison of slices](spark-slices-behind-sql-rdd.md) would silently skip other writes. `skipsTheRetryOfExplicitSlicesThatEqualedTheDefault` is expected to fail.

**Union.** After a rival's commit, the union of a micro-batch that broadcast the table and a newer `collect()` is refused. If the newer read took precedence, any action on the table would let the union with unrelated local rows erase the commit. `acceptsTheUnionOfAMicroBatchAndANewerCollect` is expected to fail.

**Decision.** Both are regressions. They stay, since each refusal is less harmful than the silent loss.
