# A successor committed a job that had failed

**Found by** an independent tester (a model) that followed other testers' leads.

**Symptom.** A coordinator was killed just after it reported a failed check. The user loaded the rows under a new id, and the restarted coordinator committed the first job too.

**Cause.** The client was answered up to 500 ms before the registry was saved without the job.

**Fix.** An end that leaves the job open is reported only after the registry is stored without it. Cost: one lease write for a failed or `--no-commit` job.

**Test.** `SubmissionOutcomeTest.deregistersFailedJobBeforeReportingIt`.
