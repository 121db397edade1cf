# A full node that missed 10 MB of log was sent a snapshot of 57 MB

**Found by** an independent tester (a model) of the nodes' fixes, as a regression of [the bound on the retained log](retained-log-fills-returning-node.md).

**Symptom.** A node with 40 MiB free was down during 140 small writes and 6,000 deletes. The snapshot did not fit, and the node stayed out of its group.

**Cause.** `SpaceReclaimer.isLogTooLong` counted all entries since the local snapshot, including 48 MB that the node already had.

**Fix.** It counts only the entries that were applied since that peer was last current.

**Test.** `FullDiskTest.countsOnlyEntriesThatStoppedFullNodeLacks` failed without the fix.

**Cost and limits.** The log of a group can reach 128 MiB while a full member is down. A node that restarts meanwhile forgets that the peer is full.
