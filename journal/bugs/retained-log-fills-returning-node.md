# The log that was kept for a full node filled its disk

**Found by** an independent tester (a model) of the store's fixes, as a regression of [the longer log](full-node-needs-snapshot.md).

**Symptom.** A node with 130 MiB free returned after 170 MB of deletes. It received them all, reached 0 free bytes, and closed its three replicas.

**Cause.** Its peers kept up to 64 MiB of log in each group, even where the snapshot had a few KB.

**Fix.** Beyond 16 MiB, they keep the longer log only while it is smaller than the database's table files.

**Not covered.** A node that has space for neither the log nor the snapshot. It accepts entries until its disk is full. [A later fix](full-replica-cannot-catch-up.md) frees the space of its stale replica.

**Test.** `FullDiskTest.keepsLongLogForStoppedFullNodeOnlyIfDatabaseIsLarger`. Without the fix, no snapshot replaced the log of the small database.
