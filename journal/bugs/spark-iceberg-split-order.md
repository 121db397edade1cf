# Spark refused the retry of the RDD of an Iceberg table with several manifests

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** Seven of seven retries on an unchanged table were refused.

**Cause.** The digest had the splits in the order of Iceberg's parallel planning.

**Fix.** It has the table, the projection and the sorted digests of the tasks of whole files.

**Test.** `RetriedRddTest.ignoresTheOrderOfIcebergSplits` was refused without the fix.
