# A Spark overwrite with another thread's checkpoint of a micro-batch erased an append

**Found by** an independent tester (a model) of the fixes of the Spark connector.

**Symptom.** A pool thread checkpointed a running micro-batch that joined the table, and its overwrite erased a rival's append.

**Cause.** The checkpoint removed the micro-batch's RDD from the lineage.

**Fix.** The RDD is also searched in the stages that computed the checkpoint.

**Test.** `HiddenSelfReadTest.keepsALaterAppendAfterAnotherThreadsCheckpointOfAMicroBatch` failed without the fix.
