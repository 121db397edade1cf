# Concurrent reads of new data files exhausted a store node's direct memory

**Found by** an independent tester (a model) of the store's fixes.

**Symptom.** Of 1,200 slow downloads of objects with the cache hint, over 100 were cut off after their 200, and unrelated uploads were reset.

**Cause.** `DirectTransfer` holds two chunks for each response, and no limiter counted them.

**Fix.** A node runs one direct read for each 16 MiB of `-Xmx`. Further reads use `sendfile`, which needs no buffer.

**Cost.** Those reads load their bodies into the page cache.

**Test.** `TransferLimitTest.readsUsePageCacheBeyondLimitOfDirectReads`. Without the check of the permits, the read was direct.
