# An interrupted repair left a published job aborted

Found by an independent tester (a model), testing the leads of earlier tests. Plain `repair` then restored its rows, and running
it under a new id doubled them.

**Cause.** `--accept-pointer` aborted the jobs before it moved the pointer, because a discarded version would afterwards look like
an expired one.

**Fix.** The pointer moves first. Its metadata lists the versions in the table property `stagewrite.discarded-versions`, from
which either form of `repair` aborts the jobs.

**Test.** `RestoreTest.acceptanceCanBeInterruptedAtEveryRequest`.
