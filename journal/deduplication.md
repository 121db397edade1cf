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
