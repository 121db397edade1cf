# A coordinator's memory answered for the store

**Found by** an independent tester (a model) of the clients.

**Symptom.** After `drop`, `progress` still said `COMMITTED`, so a cleared Airflow append succeeded without a table. After a slow refusal, a committed job was reported as failed.

**Cause.** `JobManager` returned a retained result or refusal without reading the job's state.

**Fix.** `OutcomeReader` compares every retained outcome with the state. A refusal goes only to its submission. `/api/v1/progress` still shows the refusal of a submission without an id, because its client would otherwise take the earlier commit for its own.

**Test.** `SubmissionOutcomeTest.doesNotReportCommitOfDroppedTable` and `refusesOtherSqlThatFailoverLost`.
