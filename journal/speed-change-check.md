# Check of the speed changes, and of what earlier checks left

Jobs ran on a local cluster of one store, one or two coordinators and three workers. Their data files were compared, as multisets, with plain
DuckDB 1.5.1 or 2.0.1. Its optimizers were off, except `filter_pushdown` for correlated subqueries, and all of them for TPC-DS and three large queries.
The main input has 360,000 rows and 27 columns, with NULLs, extreme values, skew, nested values and strings from empty to 240 kB. The checker, a
model, had not written the code; it read each change to choose its inputs.

## Defects

| Defect | Cause | Fix |
|---|---|---|
| A window counted 34,813 rows for 34,815, in 9 rows of one run | DuckDB; see below | `RangeFrameGuard` |
| A catalog applied a commit and then answered 401. `run` exited with 2, not retryable, for a published job | The coordinator looked up the failed job's outcome, and the lookup's error replaced `OUTCOME_UNKNOWN` | Exit code 5 |
| The store logged a `NullPointerException` when reads timed out | Vert.x closes a connection's write queue before it marks the response as closed, and `sendFile` writes its headers without a promise | It counts as a disconnect |
| The exchange port logged a stack trace for each reset connection | No exception handler | It has one |

### The wrong count

The frame was `RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING`. Over 200 further jobs with that frame, and over 700 runs in plain DuckDB, were right.

The first guess was a race between threads, but the batch had one thread. The second was a flipped bit in the encoder, since the two
numbers differ in one bit. The wrong rows were ties just after a multiple of 2,048 rows, which pointed to state that is reset for each chunk.

In `window_boundaries_state.cpp` of 2.0.1, `FrameEnd` starts each chunk with the search hint `VALID_END[0]`, and `AddImpliedBounds` does not
request `VALID_END` for this frame. So the hint is whatever the heap held. If that is a row index among the frame's last peers, it is returned
as the frame's end. This explains every detail, but the cause was found by reading, and the failure was not reproduced.

The guard reverses the order and uses `x FOLLOWING AND UNBOUNDED FOLLOWING`, whose hints are computed. A start with a very large offset would
also compute the hint, but can overflow, and excludes leading NULLs. Twelve queries with the guard equalled unguarded 2.0.1.

## No wrong row

All but the last four rows ran on the frozen code, before the guard.

| Subject | Cases |
|---|---|
| TPC-DS at scale 1 | 99 queries; earlier also with every join partitioned |
| Generated joins, subqueries, aggregates, windows and set operations | 200 queries |
| Deduplication by position and by `arg_min`, key bounds, `DISTINCT` buckets, surrogate keys | 221 queries |
| Windows without `PARTITION BY`, with the row threshold of the rewrite lowered to 110,000 | 101 queries; one differs in the sign of a NaN. Earlier, one query on 21 million rows with the real threshold |
| Partitioned and sorted writes; scans of large dictionaries and of 900 small files | 68 jobs |
| Upserts, deletes, partial overwrites and compactions; `now()` in reused engines | 46 jobs |
| Generated columns at the encoder's limits, read by DuckDB, pyarrow, Polars, Spark 4.1.3 and Trino 434 | 20 tables of 11 columns |
| Killed and paused workers and coordinators, and damaged exchange files, with lowered thresholds for cached copies | 82 jobs |
| Workers, and unfinished jobs, of the build before the speed changes | 65 and 9 jobs. That build refuses a plan with a property that it does not know |
| A rolling upgrade from 0.1.0 under load | 113 commits, and 20 unfinished jobs of 0.1.0. The 0.1.0 library then refuses the new records, as the changelog says, so five of its jobs had no outcome when the load was stopped |
| Trino 434's Iceberg tables after `DELETE`, `UPDATE`, `MERGE`, schema changes and `optimize`; its Hive Parquet files; compactions after its renames | 71 comparisons, made by Trino |
| A proxy before Iceberg's REST server: nine statuses, HTML, empty and truncated bodies, resets and timeouts, before or after a commit, or with the commit applied later | 60 cases, and 24 concurrent appends under random faults. Every commit request was then sent again |
| The Spark and Java examples of 0.1.0's docs | As source, and the Java ones also as classes compiled against 0.1.0 |
| The exchange port | 18 valid, malformed, oversized and wrongly signed requests, and 200 resets |

DuckDB 1.5.1 and 2.0.1 disagree on `dense_rank` over intervals, collations in `DISTINCT` and in nested keys, the rounding of a decimal median, and
`0 PRECEDING`. Stagewrite gave 2.0.1's result in each case.

## Analyst queries

Of 30 new queries, written before reading docs/queries.md, all 30 were right. Planned over a synthetic 40 TB table, but not run, 29 were accepted and 28 are parallel:

- Exact percentiles of a whole table are refused.
- `percent_rank() OVER (PARTITION BY service_level ...)` is accepted, but its three partitions give three batches. The ranges of
  [global windows](global-windows.md) could be applied within each partition; that was not built.

## Not checked

TLS, separate machines, and catalog servers other than Iceberg's. Trino 434 cannot read its own files after `DECIMAL(18,3)` is widened to 25 digits, so that
change has no reference.
