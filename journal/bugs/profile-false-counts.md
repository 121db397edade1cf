# A profile stated too few rows after a failover or a resumption

**Found by** the developers (models), among the known issues.

**Symptom.** `job profile` of a resumed job printed all its batches as staged, with 0 rows and 0 bytes.

**Cause.** The scheduler sums only the batches that it has seen, and the text did not show `measuredBatchCount`.

**Fix.** A published stage takes its rows and bytes from the committer, which has every record. The text and the job's page mark the figures of a stage with unmeasured batches as lower bounds.

**Test.** `JobApiTest.profileOfResumedJobCountsPublishedRowsOfEarlierRun` got 0 rows without the fix. `CommandLineTest.profileOfResumedJobMarksLowerBounds` covers the text.

**Open.** No record holds a batch's times or spill, and range records count no exchanged rows. Reading those from the exchange index was not tried.
`known-issues/profile_omits_earlier_rows.py` now shows that part.
