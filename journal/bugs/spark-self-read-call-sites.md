# A Spark overwrite replaced a commit after more forms of indirect read

**Found by** an independent tester (a model) of the clients.

**Symptom.** An overwrite erased a later append after `toPandas()` with Arrow; after `collect()` or a checkpoint in `foreachBatch`; and after
an RDD that broadcasts the table, a checkpoint of an RDD, or `collect()` of either.

**Cause.** Actions were recognized by their call site, which Arrow and streams change. An execution that scans an RDD does not name the table,
and a broadcast is in no lineage.

**Fix.** In a stream, every execution that is no write counts. A `collect()` is followed to the checkpoints that it read. If no plan has a
snapshot, `StageScans` finds the table's name in Spark's graphs of stages, and the version is the one that was current when that scan ran.
This also detects PySpark's `df.rdd.collect()`.

**Cost.** More overwrites of independent rows need `base-version`: those of local rows after any RDD action on an outdated version, and those
of an RDD after another RDD that broadcast one. The search loads each named table once from its catalog.

**Open.** A stage has no snapshot id, so a commit between the load of the table and the scan is missed. A literal cannot be detected:
`range(n)` gives Spark the same calls whether `n` was collected or is a constant, and the second must succeed.

**Test.** Six forms of `HiddenSelfReadTest.keepsALaterAppend` and `keepsALaterAppendInAMicroBatch` had no refusal without the fix.
`keepsALaterAppendAfterAReadIntoALiteral` is expected to fail.
