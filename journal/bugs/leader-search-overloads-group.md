# The search for a leader kept its group down

**Found by** [the run of 1 TB](../terabyte-run.md#600-workers-with-the-stores-load-limits), on 250 store nodes of one core. It showed twice.

- One node started late. The 249 others probed its three groups without a pause, and about 20 other groups stayed without a reachable leader. The late node's tunnel took most of its core.
- In the run with failures, reads timed out at four adjacent nodes, two of which had lost 38% and 51% of their CPU time to other tenants. Clients turned to all other nodes, and each of those searched for the leaders.
  Three members then had 6,500 to 11,000 descriptors and no idle time. Their groups were unavailable for at least three minutes.

**Cause.** A node that finds no leader probes all three members about ten times a second, and asks each to relay the probe too. That is cheap for three members, but every node did it, for its clients and for its health check.
A new node also polled node 0 for the store's id every 40 ms.

**Fix.** During an outage only members search. Another node sends one relayed probe to one member, and its requests wait for that. Its delay after a failure, its backoff before the outage is known,
and the polls for the store's id grow with the node count.

| Nodes | Probes a second at a group without a leader, from all non-members: before | After |
|---|---|---|
| 8 | 232 | 50 |
| 64 | 2,831 | 101 |
| 250 | 11,463 | 108 |
| 1,000 | 46,270 | 109 |

These are simulated, with a client request always waiting on each node. **The cost:** in a store of 250 nodes, a non-member notices the end of an outage up to 3.2 s later for each member that it tries. Clients go to members first.

A first version changed only the health probes. With it the 250 nodes started, and the second case followed. **The complete fix has not run on 250 nodes.** It ran on 72, [with a store node and a quarter of the workers lost](../where-the-time-goes.md#after-the-changes).

**Test.** `LeaderCallerTest.allNonMembersTogetherSendFewMessagesDuringOutage`.

A leader also confirmed each read through a follower's data port, so the intact leader next to those nodes could not serve reads. [That is fixed](slow-leader-keeps-group.md).
