# A batch that hung on one worker and failed on all others never ended its job

**Found by** an independent tester (a model).

**Symptom.** The job ran until `--timeout`, which has no default.

**Cause.** A duplicate's failure does not count while an older attempt may succeed, and only a fetch had a timeout.

**Fix.** An attempt that has computed for an hour without writing a byte no longer excuses failures. It keeps running, and four further failures stop the job, which stays open.
A longer silent computation therefore fails only if its duplicates keep failing too. Counting every failure was rejected: workers with full disks would stop a job whose long batch is healthy.

**Test.** `SchedulerTest.failingBatchStopsItsJobBesideHungComputation`, which replaces a test of the known issue.
