# Spark skipped a second write of one micro-batch

**Found by** an independent tester (a model) of the Spark connector.

**Symptom.** Two writes in one `foreachBatch` had one job id and differed only in a checkpoint. The second wrote nothing.

**Cause.** An RDD that cannot be compared is identified by its micro-batch, so that a replay is equal.

**Fix.** `MicroBatchWrites` remembers these RDDs for each job id until the stream's next batch or restart, and refuses others. An ordinal in
the digest was rejected: a replay would differ after a failed attempt within the batch.

**Test.** `ReusedJobIdTest.refusesAnotherRddOfAMicroBatchAlsoInItsReplay`.
