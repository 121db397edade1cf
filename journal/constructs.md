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
