# A range read of a 0.1.0 body hashed the whole body

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After an upgrade or a restart, a query that read 200 Parquet footers failed with `STORE_UNAVAILABLE`.

**Cause.** [The check for a replaced file](unmasked-body-replaced.md) read each body once after every start, on the threads that serve all reads.

**Fix.** A body is not read if its block checksums combine to the object's CRC32C, which Stagewrite's client sends, or if a peer has the same
ones and none has others. A single node remembers across restarts which bodies it has hashed.

**Still open.** A single node hashes a body with another kind of digest once, and so does a node whose peers all run earlier releases. The tester's
case, a single node that boto3 filled, is of that kind. Skipping the hash would serve a file that was replaced before the upgrade.

**Test.** `UnmaskedBodyTest.rangeReadDoesNotHashConfirmedBody`. Without the fix, each case read the whole body.
