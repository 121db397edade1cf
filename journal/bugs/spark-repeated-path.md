# Spark skipped a write whose RDD listed a file twice

**Found by** an independent tester (a model) of the fixes of the clients. Comparing the RDDs of DataFrames had introduced it.

**Symptom.** Under a committed job id, the RDD of `read.parquet(path, path)` was skipped as a retry of that of `read.parquet(path)`.

**Cause.** The digest had a map by path.

**Fix.** It has one entry for each first split of a file.

**Test.** `RetriedRddTest.comparesHowOftenAFileIsListed` had no refusal without the fix.
