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
