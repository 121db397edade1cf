# A job waited for ever beside an idle worker that had been restarted

**Found by** an independent tester (a model) of the cluster's fixes. It was a regression of [the probes for fatal batches](worker-losses-stop-job.md).

**Symptom.** One worker hung every batch, and the healthy one was killed twice with the last batch, or four times under new names. The job never finished. Beside a busy worker, the batch waited for the end of another job's batch.

**Cause.** Two waits of `CrashTracker` had no timeout. A batch avoided a worker's name as long as any other worker was registered. A suspect batch could run only on the oldest worker, and its job ran nothing else.

**Fix.** Both waits end by the clock. A name is avoided until its worker has been up for 10 s, and for at most 60 s after the loss. The isolation of a suspect ends 30 s after twice the backoff, counted from the first available worker. Each loss after such a timeout adds 30 s, so that a batch that cannot be tested lets other jobs finish between its crashes. The evidence remains, but only losses of the oldest worker add to it: otherwise a worker that crashes with every duplicate would stop a job whose batch runs elsewhere. The loss of a younger worker with another job's batch no longer restarts the backoff.

**Test.** In `WorkerCrashTest`, `finishesOnRestartedWorkerBesideHangingWorker`, `runsOtherBatchesWhileTheProbeHangs` and `runsOnRestartedWorkerBesideBusyWorker` failed with unfinished jobs. `finishesBesideHangingWorkerAndAnotherJobsFatalBatch` failed while the timeout was constant. On real processes, the jobs committed 17 s after the second kill, and 39 s after the fourth.

**Cost and limits.** A fatal batch does not stop its job while it hangs on the oldest worker. The coordinator sees the same events as with a long batch beside a worker that crashes.
