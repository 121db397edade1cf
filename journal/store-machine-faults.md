# The store under machine faults

Process kills keep the page cache, so they cannot test fsync. This run used six virtual machines: three
store nodes (2 cores each), two workers, and one for the coordinator and the clients. Each fault hit a
running invoice job of 48 batches (519 MB in, 4,608,416 rows out, 10% replays). Each table was then read
back and compared, by row count and a sum of row hashes, with one DuckDB run over the inputs. Six
further threads created objects of 1 KB to 370 KB throughout and recorded every acknowledgement. Each
fault was injected once.

| Fault | Result | Slowest write |
|---|---|---|
| Power loss on all store nodes, about 0.1 s after another job's commit returned; unsynced data dropped | Both tables match. The store recovered by itself. | 9.4 s, including the restart |
| A leader's machine destroyed | The table matches. An empty replacement copied 1.4 GB in about 2,000 bodies and was ready in 44 s. | 1.6 s |
| The leader of two groups cut off from its peers for 20 s, but not from clients | The table matches. | 1.6 s |
| The leader of all groups limited to 20 disk operations a second (no job) | It gave up leadership, and the write rate was back within 2 s. | 0.8 s |
| All three disks filled completely for 12 s (no job) | Writes answered 507 and a read was served. Writes resumed without a restart. | |

At the end all 34,002 acknowledged objects and all five tables were intact.

The 1.6 s came from the election timers of Ratis, and a later local run took 1.9 s. That was too close
to the 2 s target; see "Failover" in [store-raft.md](store-raft.md). The run above was before that change.

Repair copies one body at a time for each group, so a replacement is bound by round trips and fsyncs
when bodies are small. That has not been optimized.
