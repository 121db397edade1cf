# Choosing the Parquet reader, and the limits of a scan

## Problem

The scan function was chosen whenever it could apply any filter to a zstd file, a rule fitted to the reference query.

## Figures

`bin/benchmark scan` on an idle 8-core VM: CPU ms for one file of 3.2 million `lineitem` rows or 1.1 million events, medians of 21
alternating runs, without ENUMs.

| Scan | Rows that pass | zstd: DuckDB | Function | Snappy: DuckDB | Function |
|---|---|---|---|---|---|
| `q1` | Nearly all | 259 | 367 | 183 | 343 |
| `q9` | All | 287 | 295 | 197 | 322 |
| `charges` | All | 43 | 47 | 31 | 49 |
| `q3` | About half | 161 | 147 | 111 | 151 |
| `deliveries` | One event type | 104 | 97 | 82 | 98 |
| `q12`, with `IN` | A few percent | 116 | 79 | 109 | 93 |
| `q6` | A few percent | 148 | 110 | 100 | 109 |
| `q14` | One month | 187 | 152 | 121 | 163 |

With ENUMs, on a busier machine, `q1` took 1.02 times DuckDB's time. Their gain is in later joins and in the encoder (enum-columns.md).

## Decision

`ReaderSelector` estimates the passing fraction from each filtered column's first dictionary, and takes the function at 60% or less.
With Snappy only filters of several values or ranges count. The planner's partial top-N replaced the scan's first-rank pass, which is removed.

## Roofline

zstd takes about 70% of the function's time on `q6` and `q9`, so those scans are within 1.5 times the cost of decompression. The library
stays (input-decompression.md). Copying a local file's chunks adds 8 to 11 ms. From one store node on the same cores, the eight batches
of `q6` fetch 370 MB in about 85 ms, of a job of 700 ms.

## What did not help

A stage of one round computes nothing during its first fetch. Batches of a quarter of the size let later fetches overlap computing,
but used 11 to 50% more CPU. One series of four runs each, TPC-H at scale 10, seconds:

| Scan batches | 1 | 6 | 8 | 14 | 19 |
|---|---|---|---|---|---|
| 8 (kept) | 1.14 | 0.50 | 1.33 | 0.78 | 0.62 |
| 32 | 1.25 | 0.52 | 1.85 | 0.77 | 0.71 |

Equal builds differed by up to 25% between series, so only query 8 is a clear loss. Computing on a partly fetched file was not built: the
choice of reader and the ENUM need all page headers, and it could hide at most those 85 ms.

## Not measured alone

Footers are cached by ETag, so pinning, estimates and key ranges share one read. The first three requests for a prefix run concurrently.
A scratch file is kept for 30 s in place of 5, chosen by size, and mapped again after it grew.

## Large pages, and the choice for zstd

A limit of 10.7 MiB on string pages protected the heap from one huge string. It also sent every batch of the reference job, whose pages have 15.7 MB, to DuckDB's reader, and only a debug
message said so. Pages lie in native memory, so the limit now applies to the bytes of one block of 4,096 rows on the heap. A batch that exceeds it runs again with DuckDB's reader. The profile shows each stage's readers.

Adjacent ASCII strings are now validated and copied as one range. After that, the function was no slower than DuckDB's reader on zstd files without a filter either, so it reads all of those, unless
a dictionary of text stays text: DuckDB evaluates an expression once for each entry.

CPU seconds of a job at scale 0.2 on four slots; medians of three alternating runs on a loaded machine:

| Query | Before | The new limit and the range copy | The function for every scan |
|---|---|---|---|
| `invoice_lines` | 9.14 (8.88 to 9.61) | 6.85 (6.63 to 7.39) | 6.63 (6.35 to 6.93) |
| `deduplicate_events` | 37.5 (35.1 to 41.8) | 34.7 (32.9 to 36.4) | 37.1 (34.8 to 38.8) |
| `quality_summary` | 4.04 (3.91 to 4.19) | 4.05 (3.94 to 4.09) | 3.57 (3.55 to 3.57) |
| `rolling_revenue` | 2.90 (2.71 to 2.94) | 2.83 (2.78 to 2.99) | 2.61 (2.56 to 2.84) |
| `top_customers` | 1.90 (1.82 to 1.99) | 1.93 (1.91 to 1.97) | 1.93 (1.76 to 2.11) |
| `temperature_alerts` | 9.64 (8.30 to 9.82) | 9.36 (8.82 to 10.04) | 9.30 (8.85 to 9.91) |
| `changes_since_yesterday` | 13.3 (13.2 to 13.5) | 13.2 (13.0 to 14.0) | 13.1 (12.3 to 13.4) |

Filters now narrow a list of rows, in the order of their recent selectivity, and one that accepts a whole dictionary is skipped. Before, every filtered column was decoded in full. That change was not timed alone.
With all of these changes, in five alternating runs, `carrier_on_time_rate` took 0.91 of its earlier CPU time, `priced_deliveries` 0.97, and TPC-H queries 1, 5, 6 and 12 from 0.94 to 1.0. Query 8 took 1.13, and query 9 took 1.10 and 1.03 in two series.
The worker's profiles of those two had about equal totals, although the join of query 8 took twice as long.
