# A batch that failed on every working worker never stopped its job

**Found by** an independent tester (a model) of the nodes' fixes. Release 0.2.0 hangs as well.

**Symptom.** One input file gave an I/O error on two workers, and the mount hung on the third. After 120 s and 31 failures the job still ran.

**Cause.** Repeated failures do not count while a healthy worker has not failed the batch, and a worker that hangs has no failure.

**Fix.** A worker whose attempt has not reached a slot after 60 s is no longer expected to finish the batch, if the failing worker has staged another batch of the job.

**Test.** `SchedulerTest.failingBatchStopsItsJobBesideHungFetch` failed without the fix.

**Cost.** If all other workers fail a batch whose fetch or join filter merely takes over 60 s, the job stops, and can be resumed. [A later fix](slow-fetch-beside-two-failing-workers.md) raised that to 15 minutes.

**Open.** An attempt that hangs while it computes still keeps the job running. A long batch beside workers whose disks are too full for it causes the same events, and that job must
finish. `knownIssueFailingBatchRunsOnBesideHungComputation` shows it. The same holds if the failing workers have staged no batch of the job.
