# A backfill between the sampled batches multiplied files

**Found by** independent testers (models); it was a known issue.

**Cause.** `PartitionLocality` examined three runs of 16 batches.

**Fix.** If the bounds that the planner already holds show that a batch overlaps more than two others on average, the 16 widest join the sample.
One outlier changes no plan. For an Iceberg input it holds those of 16 integer columns and of four dates or timestamps, which add 24 MB for 250,000 files (calculated).

**Open.** It holds no bounds of an Iceberg input's text.

**Test.** `LayoutTest.exchangesRowsIfBatchesBetweenTheSampledRunsExceedTheFileBound` and `findsBackfillBetweenTheSampledRunsOfAnIcebergInput` planned no exchange without the fix.
