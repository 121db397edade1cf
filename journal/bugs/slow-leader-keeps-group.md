# A leader without CPU time kept its group

**Found by** [the run of 1 TB](../terabyte-run.md#600-workers-with-the-stores-load-limits). One of 250 one-core nodes stayed leader while its requests timed out, until an operator stopped it.

**Cause.** Elections watched only the Raft port. It has its own thread, which needs almost no CPU time. A node that had lost its group also took it back after 3 s, however slow it was.
And a leader confirmed each read through a follower's data port, so two slow followers stopped the reads of a healthy leader.

**Fix.** Each member probes the data ports of both others twice a second, from an event loop that serves requests. If the leader's mean latency is over 100 ms and eight times that of the third member for 4 s,
a follower reports it as unreachable, and the existing election follows. A slow follower finds both others slow. So it reports nobody, and does not ask for leadership.
If the next leader is slow too, the load follows leadership, and the 4 s double up to 256 s.

Reads are confirmed over the Raft port, with one request in progress for each follower. A read waits for the next request. `model/read.pml` shows the stale read if it shares the current one.
`model/replica.pml` already allows an election beside a live leader. No message has changed.

| Option | Judgement |
|---|---|
| The leader resigns when its own event loops are late | It cannot tell whether its followers are any better, and it needs CPU time to resign. Not built |
| An absolute limit on the latency | Equally overloaded members would elect each other in turn. Not built |
| A limit of 200 ms, in consecutive windows | Missed a leader that was stopped for 200 of every 208 ms |
| Confirmations from the leader's Raft thread | Two more thread switches. One client read 424 to 690 small objects a second, against 544 to 1,323 before, on a loaded machine. They now start on the group's event loop |
| 100 ms, and a normal window only halves the count | Chosen |

**Reproduction.** Five nodes served 32 threads of conditional writes and reads. The event loops of one node then ran at nice 19 beside three busy loops. Its followers replaced it once, and it took its group back.
Goodput fell from about 500 operations a second to under 3 for 18 s. With the fix it stayed a follower, and goodput did not fall. Each ran once, on a loaded machine.
A leader that was stopped for 350 of every 410 ms kept its group for all 45 s before the fix, and for 6 s after it. It took the group back once, for 8 s.
No follower reported a slow leader while all five nodes were stopped for 200 of every 208 ms; late heartbeats caused eight elections in that run's last seconds.
Four rows of [the overload table](../store-overload.md#the-overload-table), whose links are saturated, had no election at 50 times their load.

**Tests.** `SlowDataPortTest`, `LatencyMonitorTest`, `TermConfirmerTest`.

**What remains.** If the leader and one follower are both slow, the leader stays. The third member cannot tell that from its own slow link.
An independent tester (a model) stopped and continued one node for 150 s. It took its group back once or twice, for up to 8 s each: only its own measurement of the other members keeps it from asking.
A burst still delays a lease: with 3,200 threads in `store-overload`, the longest renewal took 4.9, 6.1 and 11.5 s before, and 5.2, 6.3 and 8.5 s after. The renewal shares its event loops and the accept queue with the transfers.

`SlowNodeTest` shows the first two on the policy classes in simulated time, and `TransferBurstTest` shows the renewal's order on one event loop.
