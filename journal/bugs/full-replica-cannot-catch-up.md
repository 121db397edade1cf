# A full replica could not reach the deletes that would free it

**Found by** independent testers (models) of the store.

**Symptom.** A follower whose disk had filled stayed closed after all objects were deleted. A full node that needed a snapshot filled its disk with the transfer, again and again.

**Cause.** Its stale replica held the space that it needed, and its peers would have sent it every deleted value before the deletes.

**Fix.** A replica that is closed for lack of space asks both other members for a snapshot that fits into its own size plus the free space. They compact their databases for that. If both have one, it deletes itself and starts empty,
and an empty follower gets the snapshot instead of the log. A transfer that fills the disk is deleted, and closes its replica.

The deletion needs the evidence for a replica that [may be intact](../replica-replacement.md): both others have caught up, and have each applied what either had after it closed. `model/replica.pml` allows that for any closed replica, so it is unchanged.
A full disk only selects the moment. A member of release 0.4.0 lacks the call, and approves nothing.

Refusing entries before the last byte was rejected: the deletes are behind those entries in the log.

**Tests.** `FullReplicaTest` injects a failed chunk, and frees the space itself. Its cases fail without the deletion, without the evidence of the peers, and without the size check, respectively. `full_follower_reopens_after_deletes.py` and `full_node_receives_snapshot.py`, in `known-issues/`, fill a disk that keeps its size; without the fix, neither node was ready after 180 s. On processes with a disk quota, the node was ready 8 s after its disk had filled in the first case, and 11 s in the second.

**What remains.** A node whose groups' small objects exceed its space stays closed, even if its large objects have since been deleted. Until a copy ends, a damaged replica of that group cannot be replaced.

Each group counts the same free bytes. An independent tester (a model) overfilled one node with 5,200 values of 60 kB, and deleted 1,500. All three replicas were discarded, and the third snapshot did not fit into the remaining 59 MiB.
It was resent every 11 s, until 1,100 more values were deleted. The other two members held every entry throughout.
`FullReplicaTest.knownIssueTwoReplicasAreDeletedForSpaceOfOneSnapshot` shows it with two snapshots of 12 MB, and 22 MB for both.

Three fixes were considered, and none was built:

| Option | Objection |
|---|---|
| One deletion at a time on a node, until that replica has caught up or closed again | The other replicas reopen on the freed bytes and fill them from their logs, so the next deletion counts them again |
| The other replicas also stay closed meanwhile | With over three nodes, one group's absent member would keep the node's other groups closed |
| A deleted replica reserves its snapshot's size | The peers answer only whether a snapshot fits. Reserving the whole limit blocks deletions that succeed today, so it needs a new message |
