# The time from submit to the first batch

## A listed prefix of 250,000 files

Planning took 69 to 85 s in large-run.md, longer than the job. That run was not profiled. The code had four costs:

| Cost | Size in that run | Change |
|---|---|---|
| A file of up to 256 KB was read whole for its footer | The whole input entered one coordinator, over a link of 100 MB/s | A read asks for an eighth more than the recent footers had |
| 64 footer reads at a time | 3,900 round trips in sequence | 256 at a time |
| Listing pages in sequence | At least 250 slow pages, and more when they are short | Key ranges are listed concurrently |
| For each page, a store node asked every group for a whole page | 9 entries decoded for each one listed | It asks for a group's share plus four standard deviations |

`bin/benchmark first-batch --prefix --runs 1 --request-latency 2 --listing-latency 20`, on an otherwise idle 32-core
AMD EPYC with three store nodes, old and new alternately:

| | Second job, s | First job, s |
|---|---|---|
| `b5cd36b` | 26.0, 24.7, 24.6 | 29.5, 27.5, 28.1 |
| `034e84e` | 7.8, 7.7, 9.6 | 10.4, 10.7, 11.8 |

The changes were not timed one by one, and loopback cannot show the first. One request for each file remains, about 32,000
a second. Reading the footers in the batches would remove it, but the job's schema is the merge of all files' schemas.

### Listing by key range

The keys are unknown, so the boundaries come from each page: if half a page shares a prefix of n characters, a
prefix of n - 1 holds several pages. In `ParallelListingTest`, 250 pages of four common layouts take 257 to 345 requests, and
no range has more than 17. Listing by directory was rejected, because a flat prefix has none.

A store that ignores `start-after`, or sorts `/` first, could drop input silently. So each range reads one key
beyond its end, which must be the first key of the next range; otherwise the prefix is listed again in sequence.

### On separate machines

The 600-worker run still planned for 25 to 35 s. A smaller cluster reproduced that: six store nodes of 4 cores, a coordinator of 8
with a 1 GB heap, 250,000 copies of one file of 200 events, and the same listing faults, which include a wait of 2 s. No machine's CPU
was saturated. A read took 6.5 ms without load, and bare reads of 2.9 KB ran at 7,400/s with 64 in flight, 17,300/s with 256 and
24,800 to 29,400/s with 1,024. The loopback benchmark had a third of that latency, and footers of two columns.

| Phase of a coordinator's second job, one traced run each, s | Before | After | Change |
|---|---|---|---|
| Staleness bound | 2.0 | 2.0 | |
| Listing | 5.3 | 2.8 | Each range has its own task, where every round waited for its slowest page; up to 64 ranges instead of 16 |
| Footers | 21.5 | 10.2 | Up to 1,024 reads at a time, and no lock for each byte that Thrift reads |
| Pruning by statistics | 0.7 | 0.2 | The bounds of other columns are skipped, not decoded |
| Writing the plan | 0.6 | 0.3 | None; the two traces ran on different machines |

Without tracing, from submit until the job was open, old and new alternately on one cluster. The jobs were then aborted.

| | First job of a coordinator, s | Second job, s |
|---|---|---|
| `fcbc32a` | 29.3, 27.9, 27.2 | 24.4, 22.8, 24.1 |
| `5f57302`, with the JVM options below | 19.2, 17.1, 17.8 | 16.7, 15.1, 14.4 |

Footers now arrive at 25,000/s, or 85 MB/s on a link of about 100. More would need other machines to read them. Overlapping
them with the listing could save at most 2.8 s, and was not built.

| Coordinator's JVM options, one run each | First and second job, s | Optimizing compiler, CPU s |
|---|---|---|
| None | 23.8, 16.6 | 11.3 |
| The store's inlining limits | 21.0; with a 512 MB heap 22.5, 19.0 | 3.2 |
| `-XX:InlineSmallCode=500 -XX:FreqInlineSize=100` (chosen) | 19.1, 14.7 | 4.0 |

The first runs with 1,024 threads took 42, 40 and 26 s, and I suspected that they starved the compiler. Those runs had Flight Recorder
on, and no run without it was slow. On 3 cores the first job took 38 s, against 42 s with the old code.

I had tested only small footers: 1,024 decoded footers of 229 KB exhausted a 512 MB heap. `FooterBudget` now bounds their bytes. It came
after the runs above. Its semaphore is not fair: 1,024 threads that each held it for 30 ms passed a fair one 14,000 to 15,400 times a second,
and this one 28,000 times.

## An Iceberg table of 250,000 files

`bin/benchmark first-batch` on the same machine, 14 columns, from submit until batch 0 is staged. Three invocations
gave 0.62 s (0.54 to 0.73), 0.58 s (0.55 to 1.09) and 0.64 s (0.61 to 0.87). The first such job of each
coordinator took 2.4, 1.8 and 2.2 s.

## The fixed cost

The reference query on 32 local files, in a warm JVM on a busy machine:

| Step | ms |
|---|---|
| Start DuckDB and define the clock macros | 33 |
| Parse, bind, analyze and derive the output schema | 38 |
| Open the two inputs | 5 and 15 |
| Close DuckDB | 14 |

A coordinator now keeps the engine of its last plan, and inputs are opened concurrently. The cache alone cut the
planning thread's CPU from 79 ms (62 to 90) to 44 ms (31 to 50), in 20 alternating warm plans. A failed plan closes its engine.
Resetting the engine by a rollback was rejected, because an error that the planner handles can abort the transaction.

## One file with half of the rows

The small batches of the last round were chosen by whole files, so a job that ends in one large file had none. They are
now cut from the last round's batches. `bin/benchmark reference --skewed --stores 1 --runs 5`, on 12 cores of a busy
machine, alternates the two inputs: 5.93 s (5.71 to 6.21) for equal files and 6.18 s (5.90 to 6.28) for the skewed
ones, 4.2% more. Both have 56 batches. The worker's CPU is about 3% higher too, which was not profiled. The earlier
rule was not timed.
