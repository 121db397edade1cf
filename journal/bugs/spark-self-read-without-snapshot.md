# A Spark overwrite replaced a commit after a read that names no snapshot

**Found by** an independent tester (a model) of the clients.

**Symptom.** An overwrite erased a later append after a scan of `TABLE.changes`, an RDD whose scan matched no file, and a checkpoint of file
paths that ran after the append.

**Cause.** A changelog's relation has no location. An RDD has its table only in its partitions. A checkpoint of paths counted as the version
that was current when it ran.

**Fix.** A changelog counts as its loaded version, or its end. An empty scan is found by the name of its scope, and counts as the version at
the end of the application's previous query. Paths count as the latest version that can contain the first one and has as many files.

**Cost.** The overwrite of an empty scan's RDD is refused once if another writer committed between the previous query and the scan.

**Open.** Spark records only the first path and the number of paths, so a subset of the files is missed. Adaptive execution removes an empty
shuffle with its scan: `keepsALaterAppendAfterAnRddOfAnEmptyShuffle` is expected to fail. A checkpoint or `collect()` of a changelog is not detected.

**Test.** Six cases of `HiddenSelfReadTest` had no refusal without the fix: `changelog`, `keepsAnAppendAfterTheEndOfAChangelog`,
`keepsALaterAppendAfterAnRddWithoutFiles` and the three of a checkpoint of earlier files.
