# files failed for a version from before a partition column was widened

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Exit code 1, with "Wrong class".

**Cause.** Partitions were decoded with the current schema, and formatted with the version's.

**Fix.** Both use the version's specs.

**Test.** `CorrectionCommandsTest.listsFilesOfVersionBeforePartitionColumnWasWidened`.
