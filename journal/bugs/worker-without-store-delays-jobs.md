# A worker without the store delayed every small job

**Found by** an independent tester (a model) of the cluster under faults.

**Symptom.** One of three idle workers lost its link to the store. Each job of one batch then took 71 s in place of 2 s.

**Cause.** A failure of the store counted as no fault of the worker, even if the batch then succeeded elsewhere. So the worker stayed first in the order of dispatch.

**Fix.** That now counts as a fault. The worker may still repeat the batch, because the store may be the cause.

**Test.** `StoreFailureTest.workerWithoutStoreDoesNotGetTheFirstBatchOfLaterJobs`. The tester's four jobs then took 71, 1, 1 and 1 s.

**Cost and limits.** The first job still waits for the worker's 60 s of retries. After an outage of the store, a worker can be `suspect` until its next batch succeeds.
