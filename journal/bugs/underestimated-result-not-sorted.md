# An underestimated result was not sorted across files

**Found by** an independent tester (a model) of stress and sizes.

**Symptom.** Files of a `--sort-by` job overlapped.

**Cause.** The single sort had the arrangement `TABLE_PARTITIONS`, which lets batches divide a large partition.

**Fix.** It has `QUERY_KEYS`, so one batch sorts everything, however long that takes.

**Test.** `LayoutTest.sortsAnUnderestimatedResultAcrossFiles`. The Java tests were not run without the fix.
