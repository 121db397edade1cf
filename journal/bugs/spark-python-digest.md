# PySpark retries were refused, and Python broadcasts were not compared

**Found by** an independent tester (a model) of the Spark connector.

**Symptom.** The retry of a committed job id failed from another directory or with another parallelism. A write that differed only in a broadcast was skipped.

**Cause.** The digest hashed a pickle's bytes. They hold broadcast ids in place of values, random class ids, the script's path and batch sizes.

**Fix.** `PythonDigest` parses the pickle with Spark's own library, normalizes these, and adds each broadcast's content. The first attempt
dropped calls whose result the pickle discards. These set a function's captured values, so in PySpark other queries were skipped.

**Open.** Pickles above 4 MiB are compared as bytes, and `parallelize(range(...))` captures its parallelism. Both can refuse a retry.

**Test.** The four Python tests of `ReusedJobIdTest`. Also 21 queries in PySpark 4.1.2, each retried and changed in a new application.

**Later.** These refusals were [reduced](spark-refused-retries.md).
