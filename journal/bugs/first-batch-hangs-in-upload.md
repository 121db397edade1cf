# A stage's only batch hung in one worker's upload for 90 s

**Found by** an independent tester (a model), with [a worker that dropped its large packets](small-probe-readmits-broken-worker.md).

**Symptom.** A job of seconds took 114 s beside idle workers. Its rows were right.

**Cause.** Until a batch of a stage is staged, the straggler threshold is 90 s, and it covered the upload as well as the computation.

**Fix.** In such a stage, the upload has its own threshold: 10 s, or the time of the fetch and the computation if that is longer, plus 1 s for each 2 MB of reported output.
It starts only the second attempt, and only while no other worker has had an upload of any job in progress for 5 s. A slow store would otherwise get every small job's upload twice.
An injected delay does not count as upload time.

**Cost.** If the store stalls for 10 s while only one worker is uploading, that batch runs twice.

**Tests.** `StalledUploadTest`, of which five cases fail without the fix. On processes, with the first worker's `PUT` blocked, the job was unfinished after 30 s before, and now commits within that time.

**What remains.** A fetch that hangs sends the same events as a slow one, as the query of a join filter, and as a wait for a slot. So the only batch of a stage still waits 90 s for a worker that receives no large packet;
`StalledUploadTest.knownIssueOnlyBatchWaitsForWorkerThatReceivesNoLargePacket` shows that. It would need the fetched bytes in the worker's messages. Two workers whose uploads hang look like a slow store.
