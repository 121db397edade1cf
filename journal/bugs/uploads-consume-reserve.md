# Concurrent uploads used up the reserve

Found by an independent tester (a model) of the store. 200 uploads left 1 MiB free, and the replicas then closed for good.

**Cause.** Each upload checked the free space once and reserved nothing.

**Fix.** `PartialFile` allocates its size in `DataDirectory` and releases it as it writes. Every check of the free space
subtracts the allocations, for uploads, received copies and repairs alike.

**Test.** `FullDiskTest.uploadsInProgressCountAgainstFreeSpace`.
