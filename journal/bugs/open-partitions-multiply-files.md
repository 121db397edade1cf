# Many open partitions multiplied the files

**Found by** an independent tester (a model) of stress and sizes.

**Symptom.** 200 columns in 1,095 partitions gave 2,918 files.

**Cause.** The planner ignored the heap of each open column, so the encoder finished files early.

**Fix.** Above 50 columns, a batch sorts its rows stably by partition, unless the transforms or statistics show few partitions. The cost of that sort was not measured. Narrower tables with many thousands of partitions in a batch remain affected.

**Test.** `LayoutTest.groupsWideRowsByPartitionUnlessEachBatchHasFew`. The Java tests were not run without the fix.
