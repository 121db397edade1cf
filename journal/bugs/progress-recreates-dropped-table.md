# Python's `get_progress` published a dropped table again

**Found by** an independent tester (a model) that followed other testers' leads.

**Symptom.** A job that was submitted and not followed had committed. After `drop` and a coordinator's restart, `get_progress` submitted it again.

**Cause.** `NOT_RUNNING` meant both a submission that was lost in planning and one whose state was deleted.

**Fix.** The registry keeps digests of the last 256 committed submissions, and a coordinator remembers 1,000 of its own. Without a state, these are `FAILED`. An older one is still sent again.

**Test.** `SubmissionOutcomeTest.doesNotReportCommitOfDroppedTable`.
