# A job waited for a silent worker while other jobs ran

- **Found by:** [the promise check](../promise-check.md). A table had no commit for four minutes while one worker was cut off, and reconnected every 32 s.
- **Symptom:** A job whose pending attempts were on an unresponsive worker got no other worker while it shared the cluster. That lasted until the connection closed, and began again when the worker registered.
- **Cause:** The scheduler queued those batches again, but still counted the attempts against the job's limit of pending deliveries.
- **Fix:** A share counts only the deliveries on responsive workers, whose slots are the ones that are shared out.
- **Test:** `SharingTest.attemptOnASilentWorkerTakesNothingFromItsJobsShare`.
