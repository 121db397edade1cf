# The coordinator's loops added load when it was highest

**Found by** an independent tester (a model): the first row by a run, the others by reading.

| Symptom | Cause | Fix and cost | Test |
|---|---|---|---|
| 200 concurrent appends to one table took 85 s, and the store received 2.6 GB | Every loser of the pointer's race wrote its metadata again at once | From its second lost race, a commit waits a random, growing multiple of an attempt, up to 8 s: 30 s and 0.3 GB. A queue in the coordinator was rejected, because a slow check would block the table, and other committers would bypass it | `CommitBackoffTest` |
| Workers repeated batches at once when the store failed all of them | Backoff applied only while some worker was healthy | It always applies to `STORE_UNAVAILABLE`. After an outage a worker can idle for up to 10 s | `SchedulerTest.failsJobWhenOneBatchKeepsFailingButNotForStoreOutage` |
| Each job's registration was one write of the lease, in turn | A monitor around the write | Callers that wait for one write share the next | `LeaderLeaseTest.callersThatWaitForOneRenewalShareTheNext` |
| A cluster with 256 jobs refused their large checks | A check's job counted as a submission | It is exempt | `JobLimitTest` |
| Calls that hung on one store made all other calls sequential | They held all 384 helper threads | 64 threads are kept for the first seven helpers of each call | `ParallelismTest.hungCallLeavesThreadsForOtherCalls` |
