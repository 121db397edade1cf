# Three hung attempts kept a batch from a healthy worker

**Found by** a developer (a model), as a limit of [an earlier fix](failed-worker-avoided-beside-hanging-worker.md).

**Symptom.** A batch and both its duplicates ran on workers that hang. The job never finished, although a fourth worker was idle.

**Cause.** `Speculator` ignored a batch with three attempts.

**Fix.** A further duplicate replaces the newest attempt, and goes to the worker whose attempt was replaced least recently or never. The two oldest attempts
are not cancelled, so a batch that is merely long loses nothing. The timeout is the straggler threshold times the square of the attempt count, replaced
ones included, so it eventually exceeds any batch's duration. Raising the limit instead would let one long batch take every slot from jobs of a lower priority.

**Test.** Three cases of `WorkerCrashTest.finishesOnTheOnlyWorkerThatDoesNotHang`, and `replacesHungAttemptOnWorkerThatFailedOnce`, failed without the fix.
`keepsTheTwoOldestAttemptsOfLongBatch` covers long batches.

**Cost.** In a stage without a finished batch, the first replacement comes after 21 minutes. If the first two attempts hang and the third needs over nine times
the threshold, it is restarted until the timeout suffices.

**Open.** If the replaced attempt is in a call that DuckDB cannot interrupt, its worker kills the engine process, and the oldest attempts of other batches in it start again.
An independent tester (a model) saw that in one run, with right rows, when the kill came after 10 s. It now waits as long as the oldest of those attempts had computed, unless another job waits for a slot
(`ProcessExecutorTest.ignoredCancellationWaitsAsLongAsTheOtherAttemptHasComputed`). Waiting without a limit would keep the slot and its memory from a batch that needs them, and a process for each attempt costs a JVM for each slot.
`SchedulerTest.knownIssueReplacementCancelsAttemptBesideOldestOnes` shows the cancellation.
