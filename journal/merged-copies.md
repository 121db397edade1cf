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

The cost: a read whose worker and first store node are both dead waits 5 s until the store declares that copy lost. Two dead store nodes and a lost worker can now lose an object wherever the nodes are; replicated, only neighbours stopped a job.
