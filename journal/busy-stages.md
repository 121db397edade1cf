# The busy stages of the large job

## Problem

The five stages of `surcharges.sql` before its write took 85 s on 308 GB, with the workers busy throughout. On 16 separate workers, the tunnels took a tenth of
their CPU time, so most of it is computation.

## Method

16 files of 6 million events, one worker of 4 slots with the heap of a slot of 4 GB, and the store in another process. A patched build forced the partition count, and compressed strings as
on a network. 1,024 partitions give the producers the work of the large run; 5 or 11 give the consumers its partition sizes. Figures are CPU seconds of the worker, in alternating runs after one
warm-up. The machine had a load of 20 to 50 on 32 vCPUs, and equal runs differ by up to 20%. The checksum was right in the one checked run each of the old build and of the final one.

## Changes

| Build, with 1,024 partitions | Job | The stages before the write | Join's exchange, MB |
|---|---|---|---|
| `6ca759f1` | 65.3, 64.8, 67.7 | 56.3, 56.1, 55.7 | 668 |
| The join does not wait for the deduplication; constant columns; sized arrays | 61.6, 54.5, 63.3 | 50.8, 44.7, 53.7 | 688 |
| `6ca759f1`, in a second series | 67.4, 59.8, 67.5 | 57.4, 51.2, 56.7 | 668 |
| The second row, and the bound | 68.0, 59.7, 60.0 | 57.9, 49.6, 49.8 | 349 |
| Those, runs by occupied partitions, and the chains | 57.6, 53.6, 50.4 | 47.1, 44.0, 41.4 | 349 |

So the stages take a fifth less, and the runs resolve the single changes only roughly. The figures below that come from a profile are from one run each.

- **The join does not wait for the deduplication** ([removed](#the-deferred-deduplication-was-removed)). Its scan read the deduplication's key only to check the outranked positions, and DuckDB's anti join took 2.6 s. Now it sends the outranked rows too, and the
  last scan drops them. That stage and the ranking also overlap. The planner requires that no expression of the first scan or the join can fail, since one machine would not evaluate it for an
  outranked row, and that the statistics suggest at most 1.1 rows for each key. They can miss keys that repeat only across files. The join then receives all those rows; that loss was not measured.
- **Every outranked position is still checked.** The first form dropped rows after the matches were attached, which checked only the quarter that had a match. The scan now decodes both sets of rows, and pairs
  each exchange with them by position.
- **A bound from the build side.** For `weight > declared`, no row at or below `min(declared)` has a match. Here that is half of the rows; the gain depends entirely on the data. An aggregate computes the bound, so wrong
  statistics cost only time. Only a position join gets it, because a wide scan would lose its [direct path](direct-scan.md) if the estimate were wrong.
- **The form of that filter matters.** In DuckDB, on 30 million rows, a constant took 3.1 ns for each row, a semi join to the bound 12.4, an inner join 7.7, and one on `CAST(a > b AS TINYINT) = 1` 4.1.
- **Runs by occupied partitions.** 30 days in 1,024 partitions made the writer buffer half a million wide rows, which every young collection copied. The collector took 2.3 to 3.1 s in the last scan, and with sized arrays and this under 0.15.
- **Constant columns,** such as a split's id, are neither stored nor gathered. The scan of the keys did not become measurably faster outside profiles.
- **Chains, one link at a time.** A lookup followed its chain with a branch that waited for a cache miss. With build partitions of 1.1 million rows the join took 6.7, 6.6 and 5.5 s, and then 4.5, 5.9 and 5.7.
- **Partitions that fit the heap.** With 2.4 million build rows in a partition the join is [refined](refined-partitions.md), and takes 11.7, 10.0 and 10.4 s. By calculation the 308 GB run had 512 such partitions.
  An exchange now has one for each 8 MB, up to 1,024. That rule was not run at a size at which it applies.

## The deferred deduplication was removed

An independent tester (a model) found two regressions of that change before a release.

- **An outranked row failed a valid query.** The planner trusted `ExpressionFailures`, which [was wrong for `make_timestamp`](bugs/functions-listed-as-total-can-fail.md). Implicit casts are not examined there either.
- **Outranked rows multiplied the join's work.** The planner bounded their number, but not their matches. With 30,000 outranked rows and 10,000 build rows of one placeholder key, the join returned
  300,937,663 rows in place of 937,663, and the job took 35.7 s against 1.9 s with 0.4.0. With 30 daily snapshots in separate files, the statistics missed the repeats, and it took 9.3 and 11.2 s against 7.2 and 7.6 s.

| Option | Result |
|---|---|
| Defer only for unique build keys | Parquet statistics cannot prove that. Measuring it needs a stage over the build keys and a second plan chosen at run time. It would repair neither the snapshots nor the errors. Not built |
| Remove the deferral | Chosen. The join again receives only rows that the deduplication kept, so both regressions are impossible |

The code is in `bd9a9b6a` and `f3b18977`. The bound from the build side and the faster fill of NULL rows remain. The tester's second job now takes 3 s against 2 s with 0.4.0 (whole seconds, one run), and its join returns 937,663 rows.
`surcharges.sql` on 8 million events has the oracle's checksum. Its join's scan again reads the deduplication's keys and waits for the ranking, which cost 2.6 s of 57 in the profile above.
The last row of the table above includes the deferral, and was not measured again. `PositionJoinTest.joinReceivesNoOutrankedRows` is the test.

## The suites

`nightly` and `layout` at scale 0.1 on 6 cores had geometric means of 4.37 and 4.61 CPU s before, and 4.61 and 4.79 after, in two alternating pairs. Four of the queries, in two simultaneous pairs, had 8.93 and 9.39
against 9.68 and 9.80. But `temperature_alerts`, which has no exchange and runs none of the changed code, rose most. In a control with two copies of the old build and the new one at once, it took
4.3, 5.0 and 4.8 s, and `deduplicate_events` 13.1, 14.1 and 13.5. So this machine cannot resolve less than about a tenth, and a loss of a few percent is not excluded.

## The nightly suite on an idle machine

Release 0.4.0 (883dc210) and 8491fc83 ran alternately, three times each, on an otherwise idle machine of 32 AMD EPYC cores. This compares all changes between them, not only those above. 8491fc83 still had the deferred deduplication.

`bin/benchmark suite --scale 0.2 --stores 1 --cores 24 --engines stagewrite --queries nightly --runs 3`

Each figure is the median of one invocation's three timed runs, and every result had the expected checksum. Both builds were slower in the first pair; during the first invocation of 883dc210, the virtual CPUs waited 30 s for their host, and otherwise under 3 s.

| Seconds | 883dc210 | 8491fc83 |
|---|---|---|
| Geometric mean | 0.772, 0.658, 0.653 | 0.729, 0.648, 0.658 |
| `quality_summary` | 0.50, 0.46, 0.48 | 0.47, 0.39, 0.40 |
| `top_customers` | 0.45, 0.38, 0.39 | 0.44, 0.40, 0.37 |
| `rolling_revenue` | 0.31, 0.24, 0.24 | 0.32, 0.24, 0.26 |
| `temperature_alerts` | 0.74, 0.67, 0.67 | 0.82, 0.75, 0.76 |
| `priced_deliveries` | 0.73, 0.65, 0.64 | 0.74, 0.62, 0.63 |
| `monthly_statements` | 0.79, 0.71, 0.67 | 0.73, 0.68, 0.69 |
| `shipment_milestones` | 0.96, 0.76, 0.78 | 0.84, 0.75, 0.88 |
| `carrier_on_time_rate` | 0.57, 0.49, 0.47 | 0.48, 0.45, 0.47 |
| `undelivered_shipments` | 0.36, 0.33, 0.26 | 0.33, 0.29, 0.34 |
| `events_with_shipments` | 1.52, 1.35, 1.27 | 1.33, 1.22, 1.32 |
| `deduplicate_events` | 2.35, 2.01, 1.93 | 2.07, 2.01, 1.94 |
| `upsert_with_union` | 2.34, 1.92, 2.18 | 2.19, 2.07, 1.84 |
| `changes_since_yesterday` | 0.69, 0.51, 0.59 | 0.67, 0.59, 0.52 |

The mean is unchanged. **`temperature_alerts` is slower in all three pairs, by 11 to 13%,** and is the only such query. Its CPU time was 9.9, 9.8 and 9.6 s, and is 11.1, 10.2 and 9.6 s.
Only `quality_summary` is faster in all three.

The likely cause is the [guard of JSON numbers](bugs/json-lookup-rounds-number.md), which tests each result of `->>`. That query alone, with `--warm-ups 4 --runs 7`, took 0.59, 0.70 and 0.64 s
(8.8, 9.3 and 9.1 CPU s) just before the guard's commit f116ff42, and 0.76, 0.78 and 0.66 s (10.1, 10.1 and 9.5 CPU s) with it. The guard is slower in each pair, but the ranges of the wall times overlap.

## What failed

| Option | Result |
|---|---|
| An inner join that reads the probe side once for each part of a large build side, in place of refining | 10.3 s against 9.4 in profiles. A table of 1.5 million rows misses the cache in every lookup and every gather. It was not committed |
| The encoder's smaller zstd tables for exchanged strings | On the payload, 1.8 to 2.1 ns for each byte against 1.5; prose grew by 13% or more |
| Decompressing a page of 54 MB in pieces | 38.5 to 40.8 ms against 40.4 to 44.6 |
| Returning the join's columns with the matches, so that the last scan need not read them | By calculation, exchanging a quarter of the values costs as much as decoding all. Not built |

## What remains

The last scan is half of the remaining time. In a profile of 24 s, zstd took 6.8 s on the input and 2.5 s on the exchange, DuckDB 2.3 s, and decoding, copying and hashing strings about 3 s. The other stages have no method
above 1.2 s. A join's build columns could lie row by row, and the scan of the keys could bypass DuckDB; each is estimated at under 2% of the job.
