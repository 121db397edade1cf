# A Spark overwrite erased an append after a stream had broadcast the table

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** A stream joined its own small table, and a rival appended. An overwrite with the batch, or with its collected rows, erased the append. The second was a regression.

**Cause.** The micro-batch's plan is the only record of the broadcast's scan. It was ignored for the batch's RDD, and outside the stream's thread.

**Fix.** A query whose lineage has the RDD of a running micro-batch has read what that plan read. Local rows without another read are attributed to the latest micro-batch with an action, unless only the writing thread or that stream has committed since.

**Cost.** A stream hides the names of its actions. So after `batch.count()` and a rival's commit, independent local rows need `base-version`.

**Open.** Spark keeps no link between an ended micro-batch and its RDD. `keepsALaterAppendAfterAMicroBatchHasEnded` is expected to fail.

**Test.** In `HiddenSelfReadTest`, `keepsALaterAppendAfterTheBroadcastOfAMicroBatch` and three forms of `keepsAnotherThreadsAppendAfterAPossibleRead` failed without the fix.
