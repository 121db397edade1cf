# A replica that closed after a log roll could hang for ever

**Found by** `FailingCallsTest`, in all four processes of its first run.

**Symptom.** The replica never reopened, and closing the node never returned.

**Cause.** `SegmentedRaftLog.close` of Ratis 3.3.1 joins its cache eviction thread while it holds the log's lock. A log roll wakes that thread, which then waits for the lock.
A failed roll closes the log at just that moment.

**Fix.** `RatisInternals.detachCacheEviction` takes the thread from Ratis, and the member interrupts it after the close. Stopping it before the close would not do, because Ratis also
closes the log itself.

**Test.** `FailingCallsTest`.
