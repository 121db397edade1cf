# One failed attempt kept a hung batch from the only healthy worker

**Found by** a developer (a model), who looked for other waits without a timeout after [those of the crash probes](crash-isolation-blocks-job.md).

**Symptom.** A job's last batch failed once on a healthy worker, as in a store outage, and was redelivered to a worker that hangs. It was never duplicated, and the job never finished.

**Cause.** `FailureTracker` keeps repeated attempts from a worker until its next success, while any worker has no failure. A worker that hangs has none, and no other batch was left for a success.

**Fix.** If no other worker can take the duplicate of an overdue attempt, `Speculator` sends it to an idle, avoided worker whose backoff has ended. Its failure there does not count against the batch, or four broken workers would stop a job whose long batch runs elsewhere.

**Test.** `SchedulerTest.duplicatesHungBatchOnWorkerThatFailedOnce` failed with an idle worker. `duplicatesOnBrokenWorkersDoNotFailLongBatch` covers the count.

**Cost and limits.** A broken worker repeats an overdue batch after each backoff, which grows to 10 s. Three hung attempts were [fixed later](three-hung-attempts.md).
