# Two failing workers stopped a job during a slow fetch

- **Found by:** the developer (a model) of [the fix for one failing worker](slow-fetch-beside-failing-worker.md).
- **Symptom:** Two workers failed a batch that the third fetched in 115 s. The job stopped after four counted failures. Release 0.2.0 has no fetch timeout.
- **Cause:** After 60 s the fetch counted as hung. A blocked read sends the same events whether or not it ever returns, so reports of progress would not help.
- **Fix:** The timeout is 15 minutes, however many workers have failed the batch.
- **Test:** `SchedulerTest.failingBatchStopsItsJobBesideHungFetch` required the stop between 60 and 100 s, which is this bug. It now requires 900 to 940 s, and stopped after 65 s without the fix.
- **Cost:** A batch that fails beside [a hung fetch](failing-batch-beside-hung-fetch.md) stops its job after 15 minutes. The script of that bug's finder waits 120 s, and so no longer passes.
- **Limits:** A fetch of over 15 minutes still stops the job if all other workers fail its batch. The job can be resumed.
