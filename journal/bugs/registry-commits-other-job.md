# A successor committed another job with a registered id

**Found by** an independent tester (a model) that reviewed the code.

**Symptom.** While the coordinator was down, the table was dropped and the job id staged again with `--no-commit`. The restarted coordinator published it.

**Cause.** A registry entry was applied to whichever state had its table and job id.

**Fix.** The entry's options digest is compared with the state whenever that is read, and its `planId` when the job is recovered. An entry that differs is dropped; a client that still waits resends its submission.

**Test.** `SubmissionOutcomeTest.doesNotCommitOtherJobWithRegisteredId`.
