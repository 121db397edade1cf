# The row order of a join that is written

## Problem

`events_with_shipments` at scale 0.4 wrote 2,833 MB against Comet's 915, and zstd took 36% of the worker. I suspected the dictionary limits and the page size.
The cause was the order. A shipment's six events arrive over two days, so a hash join puts the copies of its 32-character reference too far apart for zstd.
Comet's sort-merge join puts them side by side.

## Options

6.2 million joined rows on one thread, one run each on a loaded machine, with the encoder of that time. The query's time includes storing its result.

| Option | Query, ms | Encoder, ms | MB |
|---|---|---|---|
| A hash table of the shipments | 1,715 | 2,050 | 218 |
| A hash table of the events | 2,039 | 1,406 | 78 |
| Sort the result | 3,607 | 1,375 | 65 |
| **Sort the events before the join** | 2,238 | 1,290 | 65 |

DuckDB returns one match of each probe row at a time, so swapping the sides leaves the copies 2,048 rows apart. It also puts the larger side in the hash table.

## Decision

`JoinClusterer` sorts the larger side in the last stage if the footers show that the repeated columns hold more than 8 bytes for each sorted row, and that equal
keys are scattered. In a pass of 100,000 rows the sort takes 88 ns for a row, in which zstd writes about 8 bytes. A broadcast join, a sorted table and a
query with `ORDER BY` are left alone.

| Step | `events_with_shipments`, MB | `shipment_milestones`, MB |
|---|---|---|
| Before | 2,833 | 178 |
| The sort, with the first encoder changes of [plain-pages.md](plain-pages.md) | 973 | 178 |
| A second sort key, since DuckDB shuffles ties, and dictionaries for more timestamps | 946 | 178 |
| Matches of 4 bytes for timestamps | 867 | 148 |
| Comet | 915 | 159 |

The second key costs 5 ns for a row. Keys cut to 4 bytes would save 22 ns, but need an expression for each type.

On an 8-core VM the query went from 0.81x Comet in one run to 1.53x at `286de92a`: 18.9 s (18.8 to 19.4) against 28.9 s (26.9 to 29.1).
