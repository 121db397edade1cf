# A paused coordinator's restart discarded its successor's staged job

- **Found by:** an independent tester (a model), retesting the fixes of catalogs and inputs.
- **Symptom:** A coordinator and its planning process were paused during `--restart --no-commit`. The successor staged the job. When they resumed, they replaced its plan, so the examined rows could not be committed.
- **Cause:** `JobOpener.restartJob` plans again when it finds a rival's plan, and nothing checked the lease.
- **Fix:** The planning process, which cannot check the lease, returns instead of planning again. The coordinator renews its lease before it starts or repeats a restart.
- **Tests:** `SubmissionOutcomeTest.restartOfFormerCoordinatorKeepsPlanOfItsSuccessor` failed without the fix. `restartOfActiveCoordinatorReplacesPlanOfRival` covers the repetition.
- **Cost:** One more write of the lease for the restart of a job that is not running.
- **Open:** A pause between the renewal and the planner's first read of the state still replaces the plan (`knownIssuePauseBeforePlanningReplacesPlanOfSuccessor`).
