# The retry of a committed dynamic overwrite failed in Spark

Found by an independent tester (a model), testing the clients. The write had created an unpartitioned table.

**Cause.** The rule against replacing an unpartitioned table was applied before the job's state was considered.

**Fix.** It no longer applies to a job that has ended.

**Test.** `ReusedJobIdTest.skipsTheRetryOfADynamicOverwriteThatCreatedItsTable`.
