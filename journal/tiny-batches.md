# The fixed costs of a batch and of a job

## Idle cores with tiny batches

`bin/benchmark tiny-batches` kept 13 of 32 cores busy, and four worker processes were faster than one. The guesses were too little
prefetch, or a connection pool. Thread dumps showed 260 to 740 attempts waiting for a slot while about 4 of the 32 slots computed.

The slots were a fair semaphore. It wakes only the first waiter, which must be scheduled before it wakes the next. A worker thus
started one batch for each thread wake-up, about 0.3 ms on these virtual machines, whatever its slot count. Each slot is now a
thread that takes the next attempt from a queue. The same commit stopped waking threads under the worker's monitor, and raised
the limit of tiny uploads from 134 in a 1 GB heap to 32 for each slot; those were not timed separately.

`--batches 25000 --runs 3` on 32 quiet cores, three alternating invocations, the last job of each:

| | Batches/s | Busy cores | CPU ms for a batch: worker | Three stores | Coordinator |
|---|---|---|---|---|---|
| Semaphore, `9555afd` | 2,717; 3,052; 3,465 | 44% | 1.7 to 2.0 | 2.4 to 2.9 | 0.5 to 0.6 |
| Slot threads, `6834421` | 5,294; 7,847; 7,425 | 75% | 1.7 to 1.9 | 1.2 to 1.7 | 0.4 to 0.6 |

The first job on cold JVMs ran at 2,713 to 3,334 batches/s. The stores probably got cheaper because more writes share a log entry.
At 3.4 ms a batch, 32 cores allow 9,400 batches/s, so 10,000 needs less CPU and not more concurrency.

## A job of 1,000 rows

A trace of every request of a 230 ms job, on 12 cores of a loaded machine:

| Milliseconds | Step |
|---|---|
| 0 to 54 | Planning, with eight sequential reads |
| 54 to 87 | Three sequential writes: the plan's chunk, its header and the state |
| 87 to 116 | The worker reads the state, the header, the chunk and the input |
| 116 to 152 | It starts an engine and runs the query |
| 152 to 184 | The file and the record |
| 184 to 228 | The commit's three writes |

The header is now written with the first chunk, and a worker starts one engine between jobs. Two alternating pairs gave medians of
273 and 285 ms before, and 239 and 247 ms after; the changes were not timed separately. What remains is mostly seven sequential
writes of 10 ms and twelve reads of 4 ms, on store nodes whose code is not yet compiled.

On 32 quiet cores, three alternating invocations of `bin/benchmark small-job --runs 5` gave medians of 299 to 313 ms at `b5cd36b` and
215 to 232 ms at `a3603b8`, which also keeps the planner's engine between jobs. That misses the aim of 200 ms.

## Where the remaining CPU is

`perf record -g` of the third job of `tiny-batches --batches 25000`, on 11 cores of a loaded machine:

| Threads | Share |
|---|---|
| The stores' event loops: four S3 requests for each batch, and the requests between nodes | 36% |
| The stores' Raft threads | 15% |
| The worker's slots, mostly inside DuckDB | 19% |
| The worker's attempts: half is the S3 client, and a seventh its signatures | 14% |
| The coordinator, of which more than half checks files | 7% |

No step of the worker or the coordinator that could be removed exceeds 3%. 10,000 batches/s needs fewer requests: the only
optional one is the coordinator's check that a file exists, which guards the commit and stays. Nothing was changed.
