# Deleting small objects freed no space

Found by an independent tester (a model) of the store. A store that small objects had filled refused every write after all
were deleted.

**Cause.** Inline values stayed in the log, the database and the snapshot until 64 MiB of further writes.

**Fix.** Below the reserve, `SpaceReclaimer` compacts the database, takes a snapshot and purges the log. A compaction needs
space for its output, so it runs only if the remaining values of the group fit in a third of the free space above 64 MiB. A
larger database frees only its log.

**Test.** `FullDiskTest.fullStoreFreesDeletedInlineValues`.
