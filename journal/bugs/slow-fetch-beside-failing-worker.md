# One failing worker stopped a job during a slow fetch

- **Found by:** an independent tester (a model), retesting the cluster's fixes. [An earlier fix](failing-batch-beside-hung-fetch.md) caused it.
- **Symptom:** One worker failed a batch that the other fetched in 115 s. The job stopped after four failures.
- **Cause:** After 60 s the fetch counted as hung, although only one worker had failed the batch.
- **Fix:** The timeout is 15 minutes until a second worker has failed the batch.
- **Test:** `SchedulerTest.singleFailingWorkerStopsJobOnlyAfterLongFetchTimeout` stopped after 86 s without the fix.
- **Limits:** Two failing workers still stopped the job after 60 s, until [a later fix](slow-fetch-beside-two-failing-workers.md).
