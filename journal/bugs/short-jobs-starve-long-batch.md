# Short jobs preempted a long batch without limit

**Found by** an independent tester (a model) who used the product as a new user.

**Symptom.** Beside a stream of short jobs of equal priority, none of two batches of 25 s was staged after 150 s and 20 redeliveries.

**Cause.** An attempt was protected for a constant 10 s. Only the wait of an evicted job grew, and each new short job started afresh.

**Fix.** Each preemption of a batch by an equal priority quadruples the time for which its next attempt is protected. The count is for each batch,
so the job's other attempts can still be preempted after 10 s. It is in the coordinator's memory, and starts again after a takeover.

**Cost.** If every slot runs such a batch, a short job waits until one ends or its protection does.

**Test.** `SharingTest.letsALongBatchFinishBesideAStreamOfShortJobs`.
