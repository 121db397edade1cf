# A batch that killed its worker was redelivered without limit

**Found by** an independent tester (a model) of stress.

**Symptom.** A batch above its container's memory limit killed one worker after another.

**Cause.** An attempt that was lost with its worker counted as nothing.

**Fix.** `CrashTracker` stops the job. Its first form, a limit of five losses in a row or 20 in all, also [stopped healthy jobs](worker-losses-stop-job.md), and was replaced.

**Test.** `WorkerCrashTest`.

**Cost and limits.** A failover resets the counts.
