# A backfill between the sampled batches multiplied files

**Found by** independent testers (models); it was a known issue.

**Cause.** `PartitionLocality` examined three runs of 16 batches.

**Fix.** If the bounds that the planner already holds show that a batch overlaps more than two others on average, the 16 widest join the sample.
One outlier changes no plan.

**Open.** For an Iceberg input the planner holds only the bounds of integers.

**Test.** `LayoutTest.exchangesRowsIfBatchesBetweenTheSampledRunsExceedTheFileBound` planned no exchange without the fix.
