# Spark refused the retry of the RDD of an Iceberg table or a Parquet file

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** The retry of an unchanged Iceberg table's RDD was refused in a new application. That of a Parquet file's RDD was refused if
`count()` had run before only one of the two writes.

**Cause.** The digest had Iceberg's `FileIO`, with the application's settings, and the lazily initialized fields of Spark's types.

**Fix.** A `FileIO` counts as its class, and a type as its definition.

**Test.** In `RetriedRddTest`, `skipsTheRetryOfAnIcebergScanInANewApplication` and `ignoresTheLazyFieldsOfTypes` were refused without the fix.
