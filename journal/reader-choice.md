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
