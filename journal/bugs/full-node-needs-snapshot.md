# A full node that missed tens of thousands of deletes needed a snapshot

**Found by** a developer (a model), as the remainder of [the first fix](full-store-purges-needed-log.md).

**Symptom.** The snapshot did not fit on the returning node's disk, so its group kept two members.

**Cause.** Each entry counts 2 KiB towards the snapshot interval for its replay. 32,768 deletes, a few MiB of log, caused a snapshot that purged them.

**Fix.** While a peer that last reported a full disk is down or behind, only the entries' sizes count, unless the local disk has under 64 MiB free.

**Cost.** A restart during that time replays more entries.

**Not covered.** After 64 MiB of entries in one group the node needs a snapshot. A longer log would not fit on its disk either: its three groups share a reserve of 256 MiB. [A later fix](full-replica-cannot-catch-up.md) frees the space of its stale replica.

**Test.** `FullDiskTest.keepsLogOfDeletesForStoppedFullNode`. Without the fix, the other members took a snapshot.
