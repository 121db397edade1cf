# A Spark retry hid a rollback

**Found** by an independent tester (a model).

**Symptom.** `save` returned normally under the id of a job that was rolled back, and the rows were absent.

**Cause.** The connector read only the state of the job.

**Fix.** It also reads the head, and throws `JOB_UNDONE`, also with `if-committed=skip`.

**Cost.** One read of the head for a repeated id.

**Test.** `DriverRetryTest.retryOfARolledBackJobFails`.
