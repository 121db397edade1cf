# True retries of a committed Spark job were refused

**Found by** an independent tester (a model) of the Spark connector. The query digest had introduced it.

**Symptom.** A retry failed if it used `df.rdd`, `read.json` of an RDD, a session variable, `WITH RECURSIVE`, a function above 4 MiB, or
`parallelize(range(...))` on a cluster of another size.

**Cause.** The digest held a catalog object, the id of a recursion, raw pickles and the parallelism, and knew no RDD of Spark SQL.

**Fix.** Variables count by name and value, and recursions are numbered. A DataFrame's RDD has no link to its logical plan, so what its
executors receive is compared, after `TaskCodeNormalizer` has removed generated ids. Whatever else differs causes a refusal, not a skip.
Pickles are parsed up to 32 MiB and two million opcodes. The slices of a range are ignored only if they equal the default parallelism,
because other explicit slices can give other rows.

**Cost.** Every write of a DataFrame's RDD serializes its functions and broadcasts once on the driver. Explicit slices that equal the default
parallelism in only one of two runs are now refused.

**Open.** A checkpoint has no lineage, so its retry equals another query. RDD shuffles, larger pickles, and a DataFrame's RDD with other
files, seeds or generated code are still refused; the RDD of `spark.range` has its parallelism in its code.

**Test.** 17 cases of `ReusedJobIdTest` were refused without the fix; each also requires the refusal of a changed query.
`skipsTheRetryOfACheckpoint` is expected to fail. Also 19 queries in PySpark 4.1.2, each retried and changed in a new application.
