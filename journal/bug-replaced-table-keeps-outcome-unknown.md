# `run` always exited 5 for a COMMITTING job whose catalog table was replaced

- **Found by:** an independent tester (a model) of the fixes of catalogs and inputs.
- **Symptom:** Every repetition reported an unknown outcome, and advised both for and against another job id.
- **Cause:** [An earlier fix](bug-published-job-exits-as-invalid.md) read the head only for a COMMITTED job.
- **Fix:** The refusal stands if the head is readable and the table is missing or has another UUID.
- **Test:** Both cases of `UnknownOutcomeTest.resendOfCommittingJobIsRefusedAfterItsTableWasDropped` failed without the fix.
