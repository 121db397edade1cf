# Independent check of ENUM columns, direct I/O and planning

The changes after `fcbc32a` were checked by a model that wrote none of them, from the manual and the running product, on 7 shared cores.

## Defects

| Defect | Age | Fix and test |
|---|---|---|
| A recursive CTE that joins an input **blocked its batch for ever**. | Released | Synchronous scans; `EngineTest` |
| A CSV file with no bytes, beside other CSV files, was **skipped silently**. | Released | Refused; `CsvInputTest` |
| Planning 30,000 files with footers of 229 KB **exhausted a 512 MB heap**. The release spent its time in full collections. | New | `FooterBudget`; `FooterBudgetTest` checks only the limit |
| A Spark retry that built its DataFrame again was refused, for 9 of 39 DataFrames. | New | [Comparison removed](spark-connector.md); `ConnectorTest` |
| A CTE with `USING KEY` was called invalid, with an internal message of DuckDB. | Released | Called unsupported; `ClassifierTest` |

### The deadlock

I suspected the ENUM, but plain DuckDB hangs too with `threads = 1` and `async_threads = 0`, if the recursive part scans Parquet.
No earlier test read an input in the recursive part. Three settings avoid it. CPU ms to read one reference file, in
seven alternating runs on loaded cores:

| Setting | Median (range) | |
|---|---|---|
| Before | 1,490 (1,170 to 1,570) | |
| `async_threads = 1` | 1,450 (1,100 to 1,600) | Also moves writes and memory reclamation to a thread outside the slot |
| `disable_parquet_prefetching` | 1,260 (1,120 to 1,650) | Was 7% slower on one query of [input-fetch.md](input-fetch.md) |
| `debug_physical_table_scan_execution_strategy = 'SYNCHRONOUS'` | 1,480 (1,130 to 1,880) | Chosen: the same reads on the same thread |

### The footer budget

A read reserves its estimate, and then the footer's real size. With a quarter of the heap the 30,000 files took 138 s and 109 full
collections; with an eighth, 98 s and 18 (one run each). My first version kept the bytes of the first read while it waited for the
larger reservation, so they were outside the budget. Footers that grow from 10 KB to 1.0 and then 1.2 MB within a prefix now fit too.

## No defect found

| Area | Check |
|---|---|
| ENUM queries | 12,899 random queries with ENUM candidates, and 625 without, equalled plain DuckDB. They nest inner, left, right, semi, anti, lateral and `ASOF` joins, subqueries, CTEs, set operations, grouping sets, windows and `DISTINCT ON`. Their constants cover none, some or all labels, with and without NULL, which are the branches of DuckDB's ENUM rewrites. Which columns are ENUMs differs between files. About 95% ran with the row thresholds lowered. |
| | 108 written queries: `PIVOT`, `UNPIVOT`, `COLUMNS`, macros, lambdas, collations, the user's own ENUMs and recursion. 102 ran and were equal; 6 were refused at submit. |
| Labels | 12 jobs on 42 files, as a Hive prefix and as an Iceberg table, with CSV and Parquet small inputs: Unicode spaces, control characters, quotes, comment markers, 247 to 257 and 511 to 513 values; written by pyarrow, Polars and DuckDB. |
| Output | 8 appends to 4 tables, 272 files. pyarrow, Polars, pyiceberg and DuckDB returned the expected rows. Spark's vectorized reader agreed with parquet-java, and with the input. The bounds and NULL counts of 3,136 file columns held. aircompressor decoded all 21,758 pages like libzstd. |
| Mapped scratch files | In a 512 MB heap: 1,200 batches that were closed after a varying delay, half of them while another process filled an 80 MB `/dev/shm`, then a job with the right rows. Of 250 files with flipped bits, 242 failed with the file's name; 8 decoded, since they have no page checksums. |
| Store | 1,061 uploads, 185 multipart uploads, 3,124 reads, 232 aborted uploads and 614 aborted reads, with sizes, pauses and ranges around 4 KiB, 64 KiB, 512 KiB and 2 MiB. Three nodes with and without TLS, one on tmpfs, and one with a 128 MB heap and 48 clients, each on directories that `fcbc32a` wrote. No wrong byte, open file or partial file remained. |
| | 8 kinds of damage to a copy, in each setup: three nodes returned the object; one node returned 503 or closed the connection early. |
| Spark | 39 DataFrames with and without adaptive execution were written with the right rows. |
| Code review only | The S3 error rules, the catalog, the parallel listing, the batch sizes and the key ranges. |

The Java zstd decoder and the raw frames were removed before they were checked.

The store's four setups were repeated with huge pages, at `df9e328`: 8,668 operations and the same damage. At `808885a`, 1,431 further
random queries, the written queries, the labels, the Python readers and the demo were repeated. A job that was killed in its map
stage resumed, and left no scratch file. None of this found a defect.

## Not fixed

- DuckDB's optimizer failed with an internal error on 2 of the random queries, both with an `ASOF` join. They are refused at submit.
  Plain DuckDB fails on one, and runs the other.
- A CSV file without a header loses its first row if a column has a word there and numbers below it, as in `DE,pending`. That is the documented rule.
- A Spark loop that gives every append one `job-id` writes only the first, with a warning for each other.
- The store logs an error with a stack trace when a client closes its connection during `sendfile`.
