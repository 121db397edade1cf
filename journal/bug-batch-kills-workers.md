# A batch that killed its worker was redelivered without limit

**Found by** an independent tester (a model) of stress.

**Symptom.** A batch above its container's memory limit killed one worker after another.

**Cause.** An attempt that was lost with its worker counted as nothing.

**Fix.** `CrashTracker` stops the job after 20 losses of one batch, or five with no sign of preemption between them: no new record, and no lost worker that ran only other work. Drains and reconnections do not count. The last two attempts run apart from other suspects, so another job is not blamed.

**Test.** `WorkerCrashTest`. It replaces `SchedulerTest.neverFailsJobForWorkerDeaths`, which required exactly the redelivery that is the bug.

**Cost and limits.** A coordinator cannot tell such a batch from a job's last batch whose worker, and no other, is killed five times. That job stops too, and can be resumed. A failover resets the counts.
