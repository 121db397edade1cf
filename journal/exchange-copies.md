# How many copies exchange data has

## Problem

Three copies in the store make a lost worker almost free, but every exchanged byte crosses the store's network four times and is
synced three times. With 8 store nodes, 16 workers were limited by the store: an aggregate took 37 s, and 25 s when a proxy
diverted its exchange to unreplicated stores.

## Design

All three designs are built, behind `ExchangeStorage`, and `worker --exchange` selects one.

- **The name says where a copy is.** A field in the fragment record would have changed the record, the index and the hint. A suffix
  changes none, and lets workers with different modes share a job.
- **One copy in the store** lies on its group's leader. On any member, two thirds of the reads would be forwarded.
- **A worker serves its files from its parent process,** on event loops of their own. A crashed engine process then loses nothing, and
  a cold disk read delays no heartbeat.
- **Replacements and small objects are replicated.** A partial aggregate of 1 KB can cost a scan of 160 MB to recompute. A replicated
  replacement also ends the job on workers that can never reach each other. [exchange-recovery](exchange-recovery.md) later kept the first replacement on a worker.
- **Workers poll the store to learn what to delete.** A message from the coordinator could be lost in a failover, and would need the
  poll as well.
- **Unreachable is reported, not probed.** A reader leaves a marker, and a holder that is alive to see it turns to the store. The first
  stage on such a network is computed twice.

## Check

One loaded machine, 6 store nodes and 3 workers ran a window over 7.2 million rows, with 24 producers and 30 consumers. One worker and
one store node were killed when the second stage opened. Each mode ran once and gave the right rows. The times show only the delay of
detecting a loss; they do not compare the modes' speed.

| Mode | Seconds | Lost objects |
|---|---|---|
| `replicated` | 2.6 | 0 |
| `single-copy` | 8.7 | 4, after the 5 s timeout |
| `workers` | 4.9 | 8, at once, because the port was closed |

On 16 machines, `workers` first took 15.7 s without failures and 22.2 s with two workers lost, against 19.9 and 18.4 s for `single-copy`. Since the coordinator
recomputes lost data at once, it is the fastest with and without losses, so it is the default ([figures](earlier-figures.md#copies-of-exchange-data)).

## An even load

Hashing alone gave the busiest store node up to 1.55 times the mean, because a job has only a few large files for each node. Choosing
the least loaded node cannot help, since a key's group is fixed. A writer therefore skips file numbers until the key falls in the group
that its batch index selects. With 8 nodes and 32 equal files, the fullest node got 1.25, 1.17, 1.25, 1.25 and 1.5 times the mean in
five jobs before, and 1.0 in all five after. Files of unequal size remain uneven.
