# Spark refused a constant cache that two broadcasts had filled

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** A write with a cached list was refused without any fault, also after the cache was built again. It was a regression.

**Cause.** Two concurrent jobs computed one partition on two executors. The cache's statistics then looked like those after a loss.

**Fix.** `CacheCopies` compares checksums of the stored copies, and equal ones count as one computation. Counting the copies would not suffice, since those of a random cache differ.

**Cost.** An additional job reads the copies if the statistics exceed the row count.

**Test.** `ExecutorFaultTest.refusesABroadcastCacheOnlyIfItsCopiesDiffer` was refused for the constant cache without the fix.
