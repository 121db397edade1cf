# A repeated `copy` left a backup that needed `repair`

- **Found by:** an independent tester (a model), on the operator's tools.
- **Symptom:** After `copy`, `expire` and `copy` within the listing staleness bound, the backup had a committed job without its version.
- **Cause:** Both tables' states came from listings. A state that the target's listing omitted was never marked as expired.
- **Fix:** A repeated copy waits for the target's bound. It reads by id the source's states of retained jobs, and the target's of all copied jobs.
- **Cost:** That wait, and one GET for each new job.
- **Test:** `TableCopierTest.stateThatListingsOmitIsCopiedAndUpdated`. Without the fix the backup lacked both states.
