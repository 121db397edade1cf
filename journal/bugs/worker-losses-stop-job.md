# Preemptions and one crashing worker stopped a healthy job

**Found by** an independent tester (a model) of the cluster's fixes. It was a regression of [the limit on lost attempts](batch-kills-workers.md).

**Symptom.** A job stopped after five crashes of one worker, or two preemptions of a pool that ran duplicates of one batch.

**Cause.** `CrashTracker` counted losses, and preemptions reach any count. Counting distinct workers fails too: five preemptions of a pool stopped a job. Nor are surviving workers evidence: kills of two workers in turn look exactly like a batch that kills them.

**Fix.** The scheduler makes an experiment. After four losses of a batch the job backs off for twice the batch's longest attempt, and then runs only that batch on the oldest worker. The probe fails if that worker survived the backoff and is lost within a shorter time. Three failed probes, after backoffs of two, three and four times that length, stop the job. Any loss without the job's batches discards the evidence and ends the backoff (`CrashMonitor`), except repeated losses of one name that another worker outlives. So does a drain of the oldest worker, or a pool of short-lived workers would never end a backoff. Concurrent attempts count once, and a batch avoids a name with which it was lost twice.

**Test.** `SchedulerTest.neverFailsJobForWorkerDeaths` is restored unchanged. `WorkerCrashTest` has 100 preemptions of a pool, 100 kills in turn, random kills and a worker that crashes with every batch. Each of these failed before, with a stopped job. Its tests of fatal batches now require exactly seven crashes, where they required five or 20, because five contradicts the restored test.

On real processes, a batch above the memory limit stopped its job after seven kills and 77 s.

**Cost and limits.** A fatal batch takes seven workers, and nine times its run time in backoff. A healthy job pauses for twice a batch's run time after that batch's fourth loss, and then runs it alone. A coordinator sees only times of losses, so kills that hit only the worker with the batch, and pause during all three backoffs, still stop a job. While unrelated workers are lost during every backoff, a fatal batch is redelivered until `--timeout`.
