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

## Second design: less work between the requests

I traced every method call above 0.4 ms in all processes, on 8 cores. A job of one stage took 115 ms.

| Part | ms | Change |
|---|---|---|
| Client, standby and pipe | 5 | |
| The job's state and the table's head: three round trips | 9 | |
| Probing and listing the input: two round trips | 6 | They overlap the previous row. An input table's version is still read after the base version |
| Planning, in about a dozen DuckDB statements | 22 | One clock macro in place of nine (3.4 ms), and one bind less |
| Writing the plan and the state | 10 | |
| Dispatch, fetch and compute | 18 | `EngineCache` keeps engines between jobs. Each job had restarted one for each used slot, at 25 ms each, beside the next job |
| The data file and the fragment record | 19 | |
| The commit and the reply | 25 | It is prepared once, not twice |

In 60 jobs, engine starts fell from 300 to 10. I expected 90 ms. **The benchmark shows no gain**, and a further stage was slower in
seven of eight pairs. The new builds also had other changes to the exchange, and I did not find the cause. The changes were not timed one by one.

| Alternating pairs, medians of 30 jobs | One stage, ms | One more stage, ms |
|---|---|---|
| `e1603105`, on an otherwise idle virtual machine | 130, 176, 133, 135, 135 | 40, 47, 40, 38, 39 |
| With these changes; the last two are `af036309` | 135, 135, 144, 152, 119 | 48, 50, 48, 54, 37 |
| Before, on 8 cores of a loaded machine | 132, 123, 103 | 38, 35, 30 |
| `af036309` there | 124, 124, 133 | 39, 39, 46 |

Three unpaired invocations of `af036309` gave 167 to 199 and 60 to 69 ms, while the machine's other benchmarks were 30 to 50% slower too.

A fast stage of eight batches takes 26 ms: 6 for the stage record, 3 for messages, 4 to 10 to compute, and 7 to 12 for the fragment records.
Planning adds 4.5 ms for it. In a profile of the whole machine, the cores are 44% idle, the three store nodes have over 40% of the busy time, the
JIT compilers about 20% and DuckDB 5%. The time is therefore probably in thread wake-ups and replicated writes, which these changes did not touch.

I also guessed that compilation was the cost. One invocation each, in this order, after 123 and 36 ms with the defaults:

| Options of all JVMs | One stage, ms | One more stage, ms |
|---|---|---|
| The first compiler after 16 calls | 119 | 36 |
| No optimizing compiler | 136 | 41 |
| The optimizing compiler after ten times as many calls | 160 | 48 |
| The first and the third together | 169 | 51 |

None was adopted. Both targets remain missed.
