# The fixed cost of a job and of a query stage

## Problem

The targets are 100 ms for a job from a running client, and 30 ms for one more stage. With the first stage graphs,
`bin/benchmark fixed-cost` gave 137 and 54 ms, on one virtual machine of 8 cores with three store nodes.

## Where the time went

I logged every store request of a tiny job of three stages. A GET took about 2 ms and a PUT about 5 ms, and
almost all were sequential. A barrier was four PUTs and four GETs. The protocol needs two PUTs, the fragment
record and the stage record: about 10 ms. A job needs seven sequential PUTs: about 35 ms.

| Change | What it removes from the critical path, in the trace |
|---|---|
| Tiny outputs are inline, and the index is written beside the stage record | Two PUTs and two GETs for each stage |
| Assignments carry the state, plan, stage record and index (`RecordCache`) | Three GETs for each job, and two for each stage |
| Inputs are probed concurrently, and footers are reused | Five GETs for each job |

The traced job went from 214 to 153 ms. Of the remainder, 59 ms are planning and opening, and 20 ms the commit.

## Results

The machine's speed drifted by more than the gain of any one change. Each figure is the median of 30 jobs.

| Code | One stage, ms | One more stage, ms |
|---|---|---|
| Without `RecordCache`, alternating with the next row | 151, 137, 139 | 48, 37, 44 |
| With it | 160, 104, 94 | 49, 29, 26 |
| With it, some minutes later | 139, 149, 134 | 43, 45, 35 |

Two of these six runs met both targets, so they count as missed. On an overloaded machine, with both versions running at the same time,
the job of nine stages was 3 to 4% faster with `RecordCache` in each of three pairs, and the job of one stage showed no consistent
difference. I had expected 12% from the trace. It stays because the reads that it removes should cost far more on a remote store, which was not measured.

Not built: fetching a stage's input while the previous stage still runs.
