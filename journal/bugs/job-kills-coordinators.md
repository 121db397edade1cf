# A job that stopped coordinators after loading was never suspended

**Found by** the developers (models), as a known limit.

**Symptom.** Every successor continued the job, and stopped too.

**Cause.** The registry counted only stops during loading.

**Fix.** `stalledTermCount` counts the terms that end before the job stages a new batch or is quiet for 30 s. From five, jobs continue one at a time, which clears the harmless ones. At eight the job is suspended.

**Test.** `ClusterSimulationTest.suspendsOnlyTheJobThatStopsEveryCoordinatorAfterLoading`. It was not tried on real processes.

**Cost and limits.** The lease has one more optional property. A standby of 0.2.0 would refuse it, so it is written only once the lease has a `submissionId`. Until then the count was at first omitted, and such a job was never suspended; the test failed that way without ids. It is now stored as a negative `unfinishedRecoveryCount`, which 0.2.0 accepts and resets. Eight unrelated crashes in such quick succession also suspend a job.
