# A stale replica reported ready

Found by an independent tester (a model) of the store. A node that accepted no peer connections answered 200 while it
received no entry.

**Cause.** Catching up was checked once after a start, and the backlog was measured from the stale commit index of the
replica itself.

**Fix.** `LagMonitor` compares the applied index with the logs of the peers. A replica that is 3 s behind, or whose polls
have stopped for as long, is unready. Voting is unchanged.

**Test.** `ReplicaLagTest`.
