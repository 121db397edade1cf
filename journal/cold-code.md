# Code that runs once for each job

## Problem

Half of the nightly queries take less than a second on 24 cores. A trace of every method above 0.3 ms gave this timeline for `top_customers` at scale 0.4,
as the fifth job of a cluster. The trace inflates loops of small methods, such as the one that builds an exchange's index.

| Part | ms |
|---|---|
| Client, state, table head and listing | 15 |
| Planning, in about 30 DuckDB statements, and writing the plan and the state | 75 |
| Dispatch, loading the plan, and the first fetch of all slots at once | 50 |
| The scan's remaining batches and their records | 270 |
| Barrier: the index and the stage record | 40 |
| A stage of 15 batches of 200 KB, and a barrier | 85 |
| A stage of one batch | 30 |
| Commit and reply | 40 |

No step polls or sleeps, and no single step outside the scan is above a tenth. But a cluster that had first run 134 other small jobs took 21% less time and 26% less CPU for six short
queries. The JVM interprets a method for its first 200 calls, and most of this code runs once for each job or stage.

## Measurements

Six short nightly queries on 12 of the event files of scale 0.4, which gives 8 cores the load of 24. The clusters share one store node and alternate run by run.
`undelivered_shipments` selects no rows of those files, so it is almost only fixed cost.
Each figure is the geometric mean of the medians of three or four runs after one warm-up. Other work ran on the machine, so compare only within a series, and take 3% as noise.

| Series | Variant | Wall, s | CPU, s | Planning, ms |
|---|---|---|---|---|
| A | Before | 0.446 | 1.96 | 83 |
| A | After 134 other jobs | 0.353 | 1.45 | 68 |
| B | Before | 0.387 | 1.69 | 72 |
| B | All thresholds divided by ten | 0.378 | 1.93 | 71 |
| B | Early first compiler, and no second one in the coordinator | 0.335 | 1.46 | 52 |
| B | Early first compiler, and no second one anywhere | 0.348 | 1.52 | 52 |
| C | Before | 0.397 | 1.60 | 85 |
| C | **Early first compiler, and eight sample queries in place of three** | 0.367 | 1.47 | 73 |
| C | The same, with the coordinator's second compiler ten times later | 0.369 | 1.39 | 76 |
| C | The same, without the coordinator's second compiler | 0.341 | 1.30 | 67 |

The early compiler alone, in a series of eight queries without a rotation of the order, changed only planning, from 86 to 77 ms.

The coordinator keeps its second compiler, although the last row is the fastest. Only that compiler has the intrinsics for SHA-256 and AES, and a coordinator also plans
250,000 files and serves 600 workers, which was not measured without it.

With the early compiler, a cold `run` without a cluster took 2.2 to 2.6 s on two cores, against 1.9 to 2.1 s. So that command does not have it. Starting a cluster on two cores and running one job took
26.9 and 30.2 s with it and the further samples, against 26.0 and 27.4 s.

Sample jobs on the real cluster would warm every process and the S3 client. They were rejected, because they would write to the user's store and appear in the metrics.

## Fewer steps in sequence

| Change | Removed from the critical path | Test |
|---|---|---|
| The age of the file checks counts from the first published batch, not from the job's start | A read of the manifests and a second HEAD of each file: 5 ms in the trace, for every job that wrote fewer than ten files a second | `DelayedCommitTest` |
| Unused steps for hot keys get their records beside the consumer's | One PUT for each step: 6 ms for one step in the trace | `StageBarrierTest` |
| An engine remembers the last text that it parsed | Three of the four parses of the user's query: 3.6 ms in the trace | `EngineTest` |

All are below the noise of a timed run.

## What failed

A scan of 25 attempts on 8 slots takes four rounds for 3.1 rounds of work, and a row group cannot be divided. So I let a worker compute twice as many batches as it has
cores, and expected up to 20% from the operating system's time slices. Eight queries took 0.577 s against 0.572 s, and 5% more CPU. The store and the compilers
probably use the cores that the last round leaves idle. The variant was a system property that was never committed.

More and smaller batches for a consumer of one round were only calculated: each further batch costs about 20 ms of CPU for its reads and its statement, which is most of what it would save.
