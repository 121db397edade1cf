# A Spark overwrite published rolled-back rows again

**Found by** an independent tester (a model) of the fixes of the Spark connector.

**Symptom.** An RDD was created before a rollback and collected after it, and its overwrite was accepted. It was a regression.

**Cause.** The scan was attributed to the version that was current when it ran.

**Fix.** It is attributed to the highest version that was current between the earliest time when the RDD can have been created and the scan. That time is the application's start, or that of an earlier write's check, which allocates an RDD id. So reading again after a refusal works.

**Open.** Spark does not record when an RDD was created. After a rollback during the application, the first overwrite from a new RDD is refused too. `acceptsTheFirstRddAfterARollbackDuringTheApplication` is expected to fail.

**Test.** `HiddenSelfReadTest.keepsARollbackBetweenTheCreationOfAnRddAndItsScan` failed without the fix.
