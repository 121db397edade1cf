# Closing an embedded store node hung

**Symptom.** In one run of `SnapshotTransferTest`, `ReplicatedStore.close` waited for ten minutes for Vert.x to close the peer connections. The
`store` command never calls that method on a signal, so only an embedded node is affected.

**Cause.** Unknown. 275 further runs, eight at a time, did not hang.

**Fix.** The wait ends after 10 s with a warning. The replicas are already closed at that point.

**A later attempt.** Three clusters closed and reopened random nodes 127 times, during writes, snapshots and partitions, on a loaded machine. No close reached the timeout, and the longest took 6.4 s in all. So no test shows it.
