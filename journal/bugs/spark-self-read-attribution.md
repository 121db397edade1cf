# Spark attributed an overwrite's rows to the wrong read

**Found by** an independent tester (a model) of the fixes of the clients. All but the checkpoints were regressions of the wider detection of reads.

**Symptom.** An overwrite erased a later append after `RDD.checkpoint()`, after a lazy checkpoint of an RDD's DataFrame, and after a `collect()`
if a stream had read the table since. Independent rows were refused after a stream's join, `foreach`, `getNumPartitions()`, and an RDD action
on a dropped table or an expired version.

**Cause.** Such checkpoints have no execution with stages. The plan of every micro-batch and every stage outside an execution counted as a
`collect()`, and only the latest one counts. A scan before the oldest version counted as version 0.

**Fix.** A checkpoint is followed through the first job that computed it. The plan of another micro-batch is no `collect()`, and outside a stream
a real one comes first. `foreach` and exchanges without a later action do not count. A scan before the oldest version counts as the last expired
one, or as none.

**Open.** An RDD is still refused after another RDD that broadcast an outdated version, since guessing a broadcast's owner from the order of
ids would lose commits with several threads: `acceptsAnRddOfFilesAfterABroadcastOfTheTable` is expected to fail.

**Test.** In `HiddenSelfReadTest`, without the fix: no refusal for `rddCheckpoint`, `lazyCheckpointOfRdd` and
`keepsALaterAppendThatOnlyAStreamHasRead`; a refusal for each form of `acceptsLocalRowsAfterAReadThatReturnedNone`.
