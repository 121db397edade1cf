# The copies and batches of a merge

## Problem

With 308 GB on 128 workers, three forced merges took 99 s for 171 GB ([where-the-time-goes](where-the-time-goes.md)). The store received 513 GB for them and forwarded 342 GB.
At 130 to 200 MB/s for each of 72 nodes, receiving alone takes 36 to 55 s (calculated). And `--batch-size 380MB`, which the size scale needed, left each slot one merge batch.

## Options

| Copies of a merged object, beside its worker's | Store receives, sends | Survives | Decision |
|---|---|---|---|
| Replicated | 3, 2 | Any workers and a store node; a power loss | Kept for other stores, and as the fallback |
| One single copy | 1, 0 | Any workers, or a store node | Not built. 32 of 128 workers and one of 72 nodes lose both copies of 0.35% of the objects, so nearly always some |
| **Two single copies on separate nodes** | 2, 0 | Any workers and a store node | Chosen |
| Four stripes and their parity, as single copies | 1.25, 0 | The same | Not built: a read after a loss must reconstruct ranges |
| Replicated in the background, after the record | 3, 2, during later stages | Nothing until then | Not built: rule 15 would need the coordinator to track each upload across failovers |

The producers are released after the merge, so losing every copy of one object recomputes whole ranges of them, and the stages before those. That is why one single copy is too few.

- **The record names one real copy,** and the other name follows from it. No record changes, and an older worker reads that copy as any single one.
- **Separate means groups without a common member,** because a single copy stays on whichever member received it. That needs six nodes.
- **A slow upload is abandoned and renamed.** A single copy cannot move to another replica, and the scheduler does not duplicate attempts while many wait for the store.
- **`--batch-size` no longer enlarges merge batches.** `stagewrite.merge-threshold-bytes` forces a merge without changing any batch size.
- **An exchange by table partition keeps its direct partition count.** It got the coarse count of a merge that its large reads then made unnecessary, which left the last stage few batches in a dry run.
- **A direct exchange below the threshold has at most 12.5 million segments.** In a dry run of 1 TB on 600 slots, a narrow scan of 191 GB got 4,800 partitions for its whole files, and an index of 750 MB (calculated). It now gets 2,400.

The cost: a read whose worker and first store node are both dead waits 5 s until the store declares that copy lost. Two dead store nodes and a lost worker can now lose an object wherever the nodes are; replicated, only neighbours stopped a job.

## Measurements

One heavily loaded machine ran 4 workers of one slot and 6 store nodes, each node in a network namespace with a link of 50 MB/s. The input was 2 GB of `benchmarks/large/surcharges.sql`, with 4% replays.
The variants of a comparison alternated three times, after a warm-up. Checksums were read after the last runs of the first comparison and after every run with a fault, and were the oracle's.

| Comparison | Before, s | After, s |
|---|---|---|
| 6ca759f1 and this change, with `size-scale=5000` and `--batch-size 380MB`. It includes the changes to uploads and scans between them | 56.7, 55.1, 54.6 | 37.5, 34.4, 36.4 |
| The two single copies alone, with `merge-threshold-bytes=100000000`: the job | 33.5, 31.7, 34.9 | 29.6, 28.0, 27.0 |
| The same: the merge of the keys, which shares the store with a scan and another merge | 8.6, 8.5, 10.0 | 6.6, 6.0, 5.2 |
| Direct, and merged with that threshold | 24.4, 22.8, 23.6 | 28.7, 29.1, 29.2 |

So three merges cost 1.23 times the direct time here, and still wait for the store's links. The smaller merge batches were not timed alone.

| Fault in the merged job, once each; the worker restarts at once | Seconds |
|---|---|
| A worker and a store node are killed when a merge starts | 37.5 |
| The same when the join starts | 40.7, of which about 6 wait for the dead node's copies |
| A worker and both nodes of a third of the pairs are killed when the join starts. An earlier build, which took 35 s without faults | 72.3; the lost objects were recomputed from the input |
| One node receives only 3 MB/s | 35.9 |

A dead node is a sixth of this store, and the restarted worker is cold, so these overstate the cost on 72 nodes. No run lost the coordinator.

## Not built

- **Smaller first batches in the last stage.** Quartering one batch for every fourth slot starts the uploads 3.5 s earlier, but gives the store only 6% of the output. That saves about 1.6 s of 129 for 190 small files (calculated).
- **A merge without DuckDB.** A merge batch already computes about 80 MB/s, which is less time than its uploads take.
- **A merge stage for the join's result at 1 TB on 600 slots.** A dry run gives it none, because the planner tests twice the estimated size, at which reads are not small. Its 5,200 consumers then send about 3 million requests of
  about 30 KB. By calculation, those cost about as much as the merge.
