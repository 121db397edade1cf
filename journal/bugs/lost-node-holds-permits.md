# A lost store node held its peers' upload permits for 2 minutes

**Found by** a developer (a model), as a limit of [the stall timeout](stalled-uploads-hold-permits.md).

**Symptom.** A node that lost its link without a reset kept a permit on its replicas for each unfinished upload, for 120 s. By the code, three nodes with equal heaps
leave the other node its full share. A lost node with twice its peers' heap can hold every permit.

**Cause.** Only the connection's idle timeout ended a peer's upload.

**Fix.** At its limit, a replica calls the sender of an upload that has received no byte for 5 s, and closes the upload if that call fails. A slow client behind a reachable
node is not affected.

**Test.** `TransferLimitTest.replicaClosesStalledUploadsOnlyOfUnreachableNode` waited 120 s without the fix.

**Limits.** The call takes up to 10 s. If the machine restarts before the replica reaches its limit, it answers, and its old uploads wait for the idle timeout.
