# What the store takes from Ratis, and what it replaces

Ratis 3.3.1 provides elections, the commit rule, the segmented log and snapshot transfer. The points
below come from reading its source before writing the store, unless they say otherwise.

## Restarted replicas

Raft assumes that a disk never forgets. With Ratis alone, a rolled-back replica and a lagging peer
elect a leader, and an earlier experiment read 50 after 100 acknowledged increments.

| Option | Verdict |
|---|---|
| Detect a rollback with a marker on disk | The marker is rolled back with the disk. |
| Rejoin as a listener through a configuration change | Needs a leader, so a full restart needs a second mechanism. |
| Block votes until a leader has been heard | Unsafe: the leader may be a deposed one whose successor this replica voted for and forgot. |
| Ask every other member for its term and last entry | Chosen. One rule covers one restart, a full restart and a new store. |

`RecoveryGate` has the rule. The cost is availability: with one member down, a second that restarts
cannot rejoin, although its disk is usually fine. The gate is in the transport, because Ratis has no
hook before a vote. That decided the transport: the store's own HTTP calls instead of gRPC. It also
gives Raft, forwarded requests and bodies one authentication and TLS path.

## Reads

`raft.server.read.option=LINEARIZABLE` was the plan. It is not linearizable:
`ReadIndexHeartbeats.addAppendEntriesListener` skips the heartbeat round when the commit index has
been confirmed before. A partitioned leader's commit index never changes, so it answers from stale
state until it steps down. Leader leases need clocks.

Instead the leader needs one other member's term, taken after the read began. A follower sends its
own term with the forwarded batch, so a read is one round trip from any member.

## The log appender

The default appender has three problems, so `FollowerAppender` replaces it.

- After an inconsistency reply to a heartbeat, it resets the next index to the follower's old match
  index. A wiped follower of an idle group would never catch up.
- Its signal is not sticky: an entry that arrives just before it waits is delayed until the next heartbeat.
- A follower that is waiting for fsync counts as silent, so a busy disk deposes the leader.

The first replacement probed the follower during a slow call. On an overloaded machine (load average
100 on 32 cores) the probes were late too, and leaders still stepped down. Now a follower counts as
alive until its call fails. Reads do not depend on a leader stepping down, so this costs nothing.

## Exactly-once writes

A conditional PUT that is repeated after an election must not fail on its own first attempt. The
retry cache of Ratis expires by time and is not in snapshots. Each node instead has a session in the
replicated state, with the outcomes of its last batch. Repeats are then harmless, so a node can ask
all members at once when the leader is slow.

## Damaged files

- With `WARN_AND_RETURN`, Ratis truncates a damaged log, which the gate treats as a rollback.
- A test that deleted a snapshot found that Ratis starts with a gap between its state and its log,
  and never applies an entry. The replica now checks for the gap and is replaced from its peers.
- A single node must not truncate acknowledged entries, so it keeps `EXCEPTION`. But the open segment
  is padded with zeros, so a torn append looks like corruption. Removing the padding first turns it
  into an end of file, which Ratis ignores.
- Ratis does not fsync a received snapshot before it deletes the log. The store does.

## Leader placement

Ratis priorities were rejected: a candidate waits a full timeout, in both phases, for a paused peer
of higher priority. At a start the preferred member simply stands first.

At first leadership was not moved back, and a few pauses left one node leading every group. Now the
preferred member asks for its group (`LeaderBalancer`). The leader does not offer it, because only the
preferred member knows whether it reaches both others; with one link cut, the third node is the only
leader that serves all. Under 16 writers the longest write during a transfer was 61, 59 and 60 ms,
against 19, 19 and 44 ms without one.

## Failover

A Ratis follower sleeps for a whole election timeout before it looks at the time of the last message,
so it notices a dead leader after one to two timeouts. Shorter timeouts cause elections on a loaded
machine. A trigger instead polls: after 900 ms of silence, the follower with the better log
starts an election if the other follower has lost the leader too.

The longest write through a surviving node, with the node that led most groups killed or paused in
turn, on a busy machine:

| Version | Killed, s | Paused, s |
|---|---|---|
| Timers of 500 to 750 ms (one run each) | 1.9 | 1.6 |
| Timers of 700 to 1,100 ms, trigger refused | 1.48, 1.62, 1.72 | 1.81, 1.46, 1.31 |
| The same timers, trigger working | 0.99, 1.05, 1.03 | 1.04, 1.16, 1.32 |

The middle row was meant to be the result. The log showed that Ratis refused every request of the
trigger, because it accepts one only in the name of the current leader. That version also took 4.1 s
once, at a load average of 126 on 32 cores.

### The slow failovers

Writes still took 4 s or more now and then. Pausing the node with the most leaders 25 times, under 16
writers that use all endpoints, on a heavily loaded machine (one series each):

| Build | Longest write of each pause, s |
|---|---|
| b5cd36b | 22 from 1.55 to 1.60; 2.07; 3.10; 6.22 |
| b6dfa97 | 25 from 1.56 to 1.66 |

The floor is the client's timeout of 1.5 s for a request to the paused node. The 6.22 s was fault 5 of
[ratis-contract-check.md](ratis-contract-check.md). The other two were not traced; fault 9 fits them.

The trigger also competed with the timers of Ratis, and could not follow a failed election. It is now
`ElectionTrigger` and starts all usual elections. The timers are 3 to 4 s, so a vote may also wait
2.8 s for its fsync instead of 0.7 to 1.1 s.

## A single node's empty vote file

A full disk can empty the vote file. Only replicated stores reset it, so a single node never became ready again. A reset
alone would let the node elect itself in a term below that of its log. It now takes the steps of any replica: it adopts the
log's term and then starts the election, which also removed its special election timeout.
