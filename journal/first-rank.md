# Deduplication windows

## Problem

`latest_events` keeps one row of each shipment, and was only 1.95 times as fast as Spark. Reading its nine columns takes
0.8 CPU s for each file of 4.3 million rows, and the query 3.0 to 3.8 s: DuckDB sorts every row with all of its columns.
The profile has no hot spot; `memcmp` is the largest entry, at 7%.

## Options

Thread CPU for one file, three runs each, on a busy 32-core AMD EPYC:

| Option | s |
|---|---|
| The query as written | 2.95, 3.14, 3.83 |
| `arg_max` of the row, grouped by the key | 5.54, 5.48, 6.22 |
| A semi join with each key's latest timestamp, before the window | 2.34, 2.31, 2.59 |
| DuckDB's own top-N aggregate, which needs a single order column and so is another query | 2.37, 1.92, 2.02 |
| From a table in memory, whole | 3.45, 3.59, 3.50 |
| The same in 8, 32 and 128 slices by hash, to fit the caches (medians) | 2.79, 2.13, 2.72 |

None halves the cost, because all still pass every row to a sort or an aggregate of all columns.

## A first pass in the scan

`FirstRankFinder` recognizes the plan. The scan then reads only the key and the first order column, keeps the
best row of each key in a hash table, and marks every row that loses strictly. The unchanged query runs on the others.
Ties, NULLs, very long keys and evicted keys are simply not marked, so the pass can miss rows and cannot decide wrongly.
Keys are compared whole, never by hash alone. A filter below the window adds its columns to the key. Map batches run
the same pass, which cut the exchange of `latest_container_events` from 85 to 18 MB for each file.

CPU of the compute phase for each file, eight batches at a time, single runs on an overloaded machine:

| | `latest_events`, s |
|---|---|
| Before, with DuckDB's reader | 4.60 |
| First pass, with a table that holds every key | 2.20 to 2.60 |
| Evicting keys that are older than any match so far | 2.11, beside 2.40 in the same session |
| A stored hash, and prefetching 64 slots instead of 4,096 | No measurable change |

I expected about 10 ns a row from the pass, and the profile shows about 90. Most of the remainder is
DuckDB's sort of the 1.07 million winners. Removing the window would need the pass to be exact.

Not handled: ranks above 1, and text or floating-point order columns. If the rows of a key are spread over many
files, the maps remove nothing and only the reducers gain; that case was not timed.
