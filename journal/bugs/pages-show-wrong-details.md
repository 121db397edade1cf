# The status page and the job page showed wrong details

**Found by** an independent tester (a model), in Chromium.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Replay counts were blank after a failover | The status was restored from the profile without them | They are summed from the profile's stages | `CoordinatorFailoverTest.statusKeepsReplayCountsAcrossFailover` |
| The headline said 65% uploading, and the table 34% | Only the table counted the time in queues | Both count it | `StageProfileTest` |
| An aborted job "had failed" because it "is not running" | The placeholder for an absent job was taken for its earlier failure | The outcome is merged into a progress without a failure | `StatusPageTest.profileOfAbortedJobNamesOnlyItsOwnFailure` |
| A restarting coordinator showed a class name, and "cannot reach the store" | The refusal was described as an unknown exception, and had no text for a start | It is sent as its message, with status 503 | `StatusPageTest.inactiveCoordinatorAnswersWithAPlainMessage` |
| The timeline showed one of two running attempts | Bars were merged by batch | They are merged by attempt | None; checked in Chromium |
| Beside counts of nine digits, a job's error was cut off at 1366 px | The row was wider than the page | The progress bar is narrower | None; checked in Chromium |
