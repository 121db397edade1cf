# Deduplication by a window

## Problem

`deduplicate_events` keeps rank 1 of each `event_id`, and 97% of its rows remain. It took 258 CPU s for 2 GB, three times the next
nightly query. The earlier special case ([first-rank.md](first-rank.md)) helped only when a key's rows were in one file.

## Options

CPU seconds of one DuckDB 2.0.1 thread over a table in memory, the better of two runs:

| Plan | 4.0 million rows of 16 columns, integer key | 3.2 million rows of 9 columns, three keys |
|---|---|---|
| Scan alone | 0.32 | 0.11 |
| DuckDB's default, an `arg_max` of all columns | 3.84 | 2.62 |
| The window, sorting whole rows | 3.39 | 3.07 |
| **Rank the keys and row numbers; anti join a second scan** | 1.31 | 2.35 |
| The same, ranking only keys whose hash occurs twice | 1.45 | 2.87 |

The last plan was expected to win, since it sorts 6% of the rows. Its hash aggregate of all keys costs more than the sort that it saves.

The third is used when rows are at least 1.5 times as wide as their keys in a hash table. It also holds no wide row in memory.
It needs both scans to return one order, so its stage runs on one thread for each batch.

## Exchanging only the keys

Whole rows still crossed the exchange, 2.7 GB for 2.2 GB of input, only to be written unchanged. Now the second scan reads the input files again. The
first stage exchanges keys and positions, the second ranks them, and each batch of the third fetches the positions in its own split.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| A row's position | A split id from the plan, and the row's number after the filters. The batches of both scans are fixed together | A file and a row index, which both readers would have to return, and for which a batch of many files would read many partitions |
| Reaching the split | An exchange hashed by the split id | A broadcast of all positions, which grows with the job |
| Ties | The second stage decides them once, and its small output is replicated | Comparing keys in the third stage, which cannot tell exact duplicates apart |
| A frequent key in a large job | A row that is outranked in its own split gets a salt, and goes to any batch | Dropping it there: the third stage would then keep it |

Median seconds (range) of three alternated runs on a virtual machine with 8 cores, at `--scale 0.4`:

| Change | Query | Before | After |
|---|---|---|---|
| The key exchange | `deduplicate_events` | 22.1 (21.3 to 24.9); 148 CPU s; 2,721 MB exchanged; 2,379 MB written | 13.7 (12.0 to 14.9); 90 CPU s; 620 MB; 1,871 MB |
| For exchanged whole rows, `arg_min` of the row number by a sort key in place of the window | `deduplicate_unordered` | 12.6 (11.9 to 12.6); 74 CPU s | 8.1 (7.9 to 8.4); 56 CPU s |

The output is smaller because the rows keep their input order. The second row's wall time also includes [a smaller last round](scan-rounds.md).
That query's keys are too large a part of its rows for a key exchange. Its `arg_min` cannot spill, so only stages that run in passes use it.

The rejected plan above, which ranks only repeated keys, wins on the rows of one pass: 63 to 76 ms against 97 to 111 for 680,000 rows on one thread.
The second stage uses it, but gains far less: it computed for 11.0 to 15.7 s against 13.9 to 14.8, and the job took 10.2 s against 10.1. Two thirds of the job
are now the third stage, which decodes and encodes Parquet.

## Removing the salt

A scan of more than eight batches for each slot still got the salt, which is older than [the plan for hot keys](hot-keys.md). A dry run of 1 TB on 600 slots showed it:
the first scan sorted a split on every worker, hashed two keys in DuckDB and could not read its file directly. 308 GB on 256 slots stay below that count, so no large profile had it.

The planner no longer adds a salt. Workers still accept one, for the open jobs of release 0.4.0. With 2 GB of `benchmarks/large/surcharges.sql` in 48 batches on 4 slots,
the first scan computed for 5.3 s in place of 8.6 s, and the ranking for 3.3 s in place of 4.1 s (one warm run each, on a loaded machine).
