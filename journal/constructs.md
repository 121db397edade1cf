# Each construct beside its plain plan

**Problem.** Plans for hot keys, quantiles and refreshes were chosen for speed, but nothing compared them with DuckDB's plain plan, or at two sizes.

**Method.** `bin/benchmark constructs` runs each query of `constructs.sql` over 1 and 10 million rows, with no hot key and with 45% of the rows in one key.
The job runs on a warm cluster with one worker, and plain DuckDB writes the same rows to a local Parquet file. The checksums must be equal.
A row names a limit if the job's CPU time grows faster than n log n, or if the CPU time that the larger input adds is over twice that of the plain plan.
The second test omits the fixed cost of a job. DuckDB's own plan of a correlated `EXISTS` with an inequality took 255 CPU seconds without a hot key, and did not end with one.
So those two queries are compared with an equivalent join, which is stricter.

## Before

Each cell is one run, in seconds with the CPU seconds in parentheses, on 6 cores that other work shared. The code is that of commit `bd190309`.
The uniform `exists` rows are still compared with DuckDB's correlated plan. The small job of the hot `outer_join` overlapped an aborted one, so its figures are omitted.

| Query | Hot key, % | Small: job, s (CPU) | Plain | Large: job | Plain | Exceeded limits |
|---|---|---|---|---|---|---|
| `semi_join` | 0 | 0.3 (0.7) | 0.1 (0.2) | 1.8 (7.2) | 0.5 (2.2) | 3.2 times plain |
| `anti_join` | 0 | 0.3 (0.5) | 0.1 (0.2) | 1.2 (4.7) | 0.6 (2.7) |  |
| `range_semi_join` | 0 | 1.5 (3.2) | 0.0 (0.1) | 4.9 (19.2) | 0.2 (0.7) | 26.6 times plain |
| `exists` | 0 | 0.5 (0.7) | 3.2 (14.8) | 1.8 (8.6) | 47.8 (255.2) | grows 12 times |
| `small_exists` | 0 | 0.3 (0.6) | 0.1 (0.3) | 1.1 (4.6) | 0.5 (2.5) |  |
| `outer_join` | 0 | 0.2 (0.3) | 0.0 (0.2) | 1.4 (4.3) | 0.4 (1.6) | 2.7 times plain, grows 13 times |
| `computed_outer_join` | 0 | 0.3 (0.4) | 0.1 (0.2) | 1.6 (4.5) | 0.5 (2.0) | 2.3 times plain |
| `rows_frame` | 0 | 0.6 (1.0) | 0.2 (0.8) | 2.0 (6.1) | 2.0 (8.6) |  |
| `running_sum` | 0 | 0.7 (0.9) | 0.2 (0.8) | 1.8 (5.9) | 1.7 (7.6) |  |
| `running_quotients` | 0 | 11.2 (12.6) | 0.3 (0.8) | 35.4 (132.8) | 1.8 (8.7) | 15.3 times plain |
| `percentiles` | 0 | 0.8 (1.2) | 0.3 (0.3) | 2.3 (4.6) | 2.2 (2.6) |  |
| `medians` | 0 | 0.9 (1.2) | 0.6 (1.4) | 3.0 (6.3) | 6.4 (22.2) |  |
| `in_list` | 0 | 0.6 (0.9) | 0.1 (0.1) | 0.7 (1.1) | 0.2 (0.6) |  |
| `guarded_in_list` | 0 | 4.3 (4.7) | 0.8 (2.5) | 9.5 (29.4) | 5.5 (23.3) |  |
| `deduplication` | 0 | 0.6 (0.8) | 0.3 (0.6) | 2.3 (6.9) | 1.6 (5.7) |  |
| `refresh_aggregate` | 0 | 0.3 (0.4) | 0.1 (0.3) | 1.0 (3.3) | 0.7 (2.4) |  |
| `refresh_join` | 0 | 0.4 (0.9) | 0.1 (0.2) | 1.9 (5.8) | 1.2 (4.4) |  |
| `semi_join` | 45 | 1.0 (1.2) | 0.3 (0.3) | 3.2 (6.5) | 1.2 (3.4) |  |
| `anti_join` | 45 | 0.4 (0.5) | 0.1 (0.2) | 4.0 (7.1) | 1.1 (2.6) | 2.8 times plain, grows 15 times |
| `range_semi_join` | 45 | 1.7 (2.0) | 0.1 (0.1) | 5.4 (17.1) | 0.3 (0.7) | 26.4 times plain |
| `exists` | 45 | 0.6 (0.9) | 0.2 (0.3) | 2.6 (8.0) | 1.1 (3.4) | 2.3 times plain |
| `small_exists` | 45 | | | | | The job exceeded the timeout of 30 s |
| `outer_join` | 45 |  | 0.1 (0.2) | 2.9 (5.9) | 1.3 (2.9) |  |
| `computed_outer_join` | 45 | 1.0 (0.9) | 0.2 (0.4) | 7.0 (15.0) | 6.9 (18.5) | grows 16 times |
| `rows_frame` | 45 | 1.2 (1.4) | 0.4 (1.2) | 5.2 (15.6) | 2.9 (10.0) |  |
| `running_sum` | 45 | 0.5 (0.7) | 0.2 (0.7) | 2.3 (8.1) | 1.3 (6.6) |  |
| `running_quotients` | 45 | | | | | The job exceeded the timeout of 30 s |
| `percentiles` | 45 | 0.5 (0.6) | 0.2 (0.3) | 2.6 (7.9) | 1.9 (2.4) | 3.4 times plain, grows 13 times |
| `medians` | 45 | 0.6 (0.9) | 0.3 (1.0) | 12.0 (41.3) | 3.7 (17.8) | 2.4 times plain, grows 45 times |
| `in_list` | 45 | 0.5 (0.6) | 0.1 (0.1) | 0.7 (1.4) | 0.2 (0.6) |  |
| `guarded_in_list` | 45 | 5.3 (8.2) | 0.8 (2.7) | 12.1 (32.8) | 5.6 (23.3) |  |
| `deduplication` | 45 | 0.6 (0.8) | 0.3 (0.5) | 2.3 (6.6) | 1.7 (5.7) |  |
| `refresh_aggregate` | 45 | 0.5 (0.9) | 0.1 (0.2) | 1.4 (3.0) | 0.6 (2.2) |  |
| `refresh_join` | 45 | 0.7 (1.0) | 0.1 (0.3) | 2.4 (6.8) | 0.9 (3.9) |  |

## After

Two queries changed. The bands of `range_semi_join` covered 4% of the amounts, which let DuckDB's scan skip the other rows; that was its whole gap, and they now cover the range.
`anti_join` now compares columns with many values, so that its key is hot on both sides. The fixes are those of
[small semi joins and keys that are hot on both sides](bugs/hot-semi-join-lists-pairs.md), [computed conditions](bugs/preserved-side-condition-is-quadratic.md),
[running quotients](bugs/running-sum-of-quotients-is-slow.md), [medians](bugs/medians-multiply-exchange.md) and [guarded lists](bugs/guarded-in-list-is-slow.md). Each cell is one run, at a load average of 80 or more.

| Query | Hot key, % | Small: job, s (CPU) | Plain | Large: job | Plain | Exceeded limits |
|---|---|---|---|---|---|---|
| `semi_join` | 0 | 0.8 (0.9) | 0.1 (0.2) | 2.1 (5.4) | 1.1 (3.4) |  |
| `anti_join` | 0 | 0.6 (0.7) | 0.2 (0.2) | 2.0 (4.7) | 1.1 (2.8) |  |
| `range_semi_join` | 0 | 1.4 (1.6) | 0.5 (0.9) | 5.1 (14.0) | 3.7 (11.7) |  |
| `exists` | 0 | 0.6 (0.8) | 0.1 (0.3) | 3.1 (8.2) | 1.0 (2.9) | 2.8 times plain |
| `small_exists` | 0 | 0.4 (0.5) | 0.0 (0.1) | 2.0 (3.5) | 0.4 (1.3) | 2.4 times plain |
| `outer_join` | 0 | 0.4 (0.4) | 0.1 (0.2) | 2.0 (4.4) | 0.5 (1.6) | 2.9 times plain, grows 13 times |
| `computed_outer_join` | 0 | 0.4 (0.5) | 0.1 (0.2) | 2.0 (4.6) | 0.5 (1.8) | 2.5 times plain |
| `rows_frame` | 0 | 0.7 (0.7) | 0.3 (0.7) | 1.7 (5.0) | 2.1 (6.8) |  |
| `running_sum` | 0 | 0.6 (0.7) | 0.2 (0.6) | 2.5 (5.3) | 2.3 (7.2) |  |
| `running_quotients` | 0 | 1.8 (2.8) | 0.3 (0.6) | 5.9 (16.4) | 2.2 (7.8) |  |
| `percentiles` | 0 | 0.5 (0.6) | 0.2 (0.3) | 1.6 (4.1) | 2.0 (2.4) |  |
| `medians` | 0 | 1.0 (1.4) | 0.4 (1.3) | 2.0 (5.3) | 9.0 (30.0) |  |
| `in_list` | 0 | 0.7 (0.9) | 0.1 (0.1) | 0.7 (1.0) | 0.2 (0.5) |  |
| `guarded_in_list` | 0 | 0.6 (0.7) | 0.8 (2.4) | 0.7 (1.3) | 5.2 (20.7) |  |
| `deduplication` | 0 | 0.5 (0.8) | 0.2 (0.5) | 2.0 (6.0) | 1.6 (5.4) |  |
| `refresh_aggregate` | 0 | 0.3 (0.4) | 0.1 (0.2) | 1.1 (2.8) | 0.5 (2.0) |  |
| `refresh_join` | 0 | 0.4 (0.8) | 0.1 (0.2) | 1.7 (5.5) | 1.1 (4.3) |  |
| `semi_join` | 45 | 0.4 (0.4) | 0.3 (0.4) | 1.0 (2.6) | 1.1 (2.9) |  |
| `anti_join` | 45 | 0.3 (0.3) | 0.1 (0.2) | 1.8 (4.6) | 0.8 (2.8) | grows 13 times |
| `range_semi_join` | 45 | 1.2 (1.3) | 0.4 (0.9) | 3.3 (12.0) | 2.9 (10.2) |  |
| `exists` | 45 | 0.5 (0.7) | 0.2 (0.3) | 2.3 (6.7) | 0.9 (3.1) | 2.1 times plain |
| `small_exists` | 45 | 0.2 (0.4) | 0.0 (0.1) | 1.2 (2.7) | 0.3 (1.3) |  |
| `outer_join` | 45 | 0.2 (0.3) | 0.1 (0.2) | 1.0 (3.5) | 0.6 (2.5) | grows 13 times |
| `computed_outer_join` | 45 | 0.2 (0.2) | 0.1 (0.3) | 1.2 (4.0) | 3.1 (14.9) | grows 17 times |
| `rows_frame` | 45 | 0.8 (0.8) | 0.2 (1.0) | 4.3 (13.6) | 1.8 (9.0) | grows 16 times |
| `running_sum` | 45 | 0.8 (0.8) | 0.4 (0.7) | 5.6 (8.2) | 2.4 (6.1) |  |
| `running_quotients` | 45 | 3.0 (2.9) | 0.4 (0.7) | 9.6 (18.0) | 2.4 (6.3) | 2.7 times plain |
| `percentiles` | 45 | 0.6 (0.5) | 0.4 (0.2) | 4.4 (7.7) | 2.2 (2.2) | 3.7 times plain, grows 14 times |
| `medians` | 45 | 0.8 (1.0) | 0.7 (1.1) | 12.9 (36.4) | 5.8 (17.8) | 2.1 times plain, grows 38 times |
| `in_list` | 45 | 0.5 (0.4) | 0.1 (0.1) | 0.8 (0.8) | 0.3 (0.4) |  |
| `guarded_in_list` | 45 | 0.6 (0.4) | 0.9 (1.9) | 1.1 (1.1) | 7.8 (21.0) |  |
| `deduplication` | 45 | 0.9 (0.7) | 0.4 (0.5) | 3.3 (5.3) | 2.0 (4.9) |  |
| `refresh_aggregate` | 45 | 0.8 (0.4) | 0.2 (0.2) | 1.2 (2.5) | 0.8 (1.8) |  |
| `refresh_join` | 45 | 0.4 (0.6) | 0.1 (0.2) | 2.2 (5.5) | 1.0 (3.4) |  |

## What remains

No job timed out, but the benchmark still exits 1. The fix for `small_exists` was [removed afterwards](bugs/hot-semi-join-lists-pairs.md), so its rows of the first table apply again.

- **Joins take up to 2.9 times the plain plan's CPU time.** The job writes and reads an exchange, and fetches and uploads its files, where DuckDB joins in one process. We did not profile the shares.
- **A hot quantile takes 2.1 to 3.7 times as long.** It sorts all values of the key, where DuckDB selects. Counting the rows of each range first would save that sort; it is not built.
- **A hot running sum of quotients takes 2.7 times as long.** It is exact, and has five window sums where the plain plan has one in floating point.
- **The growth above 12 times is probably a step.** The small input needs no plan for hot keys, and often no exchange, so the two sizes run different plans. With `--rows 5000000` and a hot key, `anti_join` grew 6 times,
  `percentiles` 7 times, and `computed_outer_join`, whose result grows faster than its input, 13 times (the plain plan, 74 times). The others were not run at that size.
