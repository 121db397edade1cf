# Scans that bypass the query

## Problem

The last stage of a deduplication scans a file, drops 3% of its rows by number, and encodes the rest. In a profile of `deduplicate_events`, that stage took 23.5 of
36.6 CPU s. DuckDB's copy of the result took 2.8 s of it, the anti-join on row numbers 1.6 s, and decoding to strings that the encoder hashed again 3 s.
A scan that only feeds an exchange has the same copy.

All figures are CPU seconds of the coordinator and one worker of four slots, on the suite's data at scale 0.2. They are medians of three alternating runs, with the range, and every
result was checked. The machine had 32 vCPUs and load averages of 20 to 100, so differences of 5% are noise. A figure from a profile is from one run.

## Decision

The planner marks a scan whose columns reach the sink unchanged (`DirectScan`). A batch then decodes its file into vectors of its own, and passes them to the Parquet encoder
or the exchange writer. Deletion vectors, a key range and the row numbers of a deduplication become one bitmap. DuckDB still computes the last two, from only the columns that they need.

The mark has a digest of the stage's SQL. Several planners wrap or rewrite that SQL later, and none of them has to know about the mark.

`HashedChunks` computes the exchange position of one integer key, also for the rows of a query. DuckDB took 8 ns for the remainder and the checked product of a key period.

| Change | Query | Before | After |
|---|---|---|---|
| The direct scan to a table, with the reader's changes of [reader-choice.md](reader-choice.md) | `deduplicate_events` | 42.7 (42.1 to 44.1) | 34.8 (32.5 to 35.6) |
| Hashes in Java; a run sorts ranges of rows; one pass less over differences | `changes_since_yesterday` | 8.29 (8.09 to 9.31) | 7.58 (6.96 to 8.22) |
| | `events_with_shipments` | 19.0 (18.5 to 19.2) | 18.2 (17.9 to 19.4) |
| | `shipment_milestones` | 11.0 (10.8 to 13.9) | 11.1 (10.8 to 14.9) |
| Then the direct scan to an exchange | `changes_since_yesterday` | 7.58 | 6.98 (6.19 to 7.45) |
| | `events_with_shipments` | 18.2 | 17.1 (17.1 to 17.9) |
| | `shipment_milestones` | 11.1 | 11.0 (10.8 to 12.9) |

In profiles, the deduplication's last stage took 23.5 s with DuckDB's reader, 21.0 s with the scan function and 17.8 s directly. The output has 944.6 MB before and after.
Rewrites of files with deletion vectors take the same path, and were not timed.

## Options that were not built

These were judged from profiles, so their gains are estimates.

| Option | Reason |
|---|---|
| Copy dictionary pages and repack their ids | zstd takes 9.3 of the remaining 17.8 s, mostly on PLAIN pages, which this would not change. It might save 3 s more. But the encoder's own choices make files 14% smaller than this input, so the size would depend on the input's writer. Removing deleted values from a dictionary needs a second pass |
| Heap arrays in place of native vectors | It saves about 0.7 s of copies, and needs a second input path in the encoder and in the exchange writer |
| Encode one column at a time, for the cache | About 2 s, and only for unpartitioned tables |
| Aggregate on dictionary ids in Java | DuckDB's aggregate takes 0.44 of the 1.9 s of `top_customers`, so a kernel cannot gain 20% there. The other aggregates of the suite have expressions, which would need a second engine. This estimate was wrong: see [aggregated-scan.md](aggregated-scan.md) |
| Divide a lone row group by rows | DuckDB writes a column chunk as one page, so each part would decompress all of it. That is 40% of the stage in TPC-H query 10 |
| Shorter loops in the encoder | Outside zstd, no function has 3% of any query |

## What did not help

- `-XX:MaxTenuringThreshold=0` cut the garbage collection of `events_with_shipments` from 0.49 to 0.18 s, but the job only from 19.0 to 18.6 s. `priced_deliveries` went from 7.3 to 7.5 s.
- I suspected that the Java loops still ran unoptimized after one warm-up. The interpreter and the first compiler had 2 to 3% of the samples.
