# Key-local execution: the exchange and key ranges

## Problem

All rows of a key must reach one batch, through the store, under replays and zombies.

## The exchange

A map batch lets DuckDB write one Parquet file for each bucket and concatenates them into one object. Its
record lists their lengths and checksums, so a reducer reads only its ranges. Map batches are ordinary
batches: the first record wins, and a late attempt is never read.

Encodings for one reference file (4.3 million rows, 32 buckets; single runs on a busy machine, so the times
are rough and only the sizes decided):

| Encoding | 4 columns: MB, write s | 9 columns: MB, write s |
|---|---|---|
| v1 plain | 132, 1.3 | 263, 4.3 |
| v1, LZ4 | 57, 1.3 | 117, 5.0 |
| v2 | 41, 0.9 | 105, 4.1 |
| v2, LZ4 (chosen) | 38, 1.2 | 81, 3.9 |
| v2, zstd 1 | 37, 1.3 | 68, 3.5 |

With default row groups, a map batch of 2 KB rows and two buckets ran out of 512 MiB, because a row group
is buffered whole. Row groups are now limited to 8 MB. A window over one key of 1.5 GB finishes in 512 MiB.
A window over 1 KB rows failed under an 80 MB limit, far below the smallest default of 512 MiB.

Reducers copy each 256 map records into one create-only object, so later reducers read about 1,000 objects
for 250,000 maps. The data still takes one request for each map and bucket, which is why buckets are limited
to 1,024. An exchange of that size has not been run.

## Key ranges

The exchange alone only tied with Comet, which aggregates before its shuffle. But the reference events are
nearly ordered by `shipment_id`, as ids that grow over time usually are. Row group statistics show this, so
a batch can own a range of keys and read the row groups that overlap it. The planner uses ranges when they
read less than twice the input, and otherwise the exchange.

`bin/benchmark reference --query shipment_totals,latest_events --files 32 --stores 1 --worker-cpus 0-7 --slots 8`,
32-core AMD EPYC, 4% replays, every result checked. The two methods ran alternately; the exchange was
forced by emptying `BatchPlanner.RANGE_KEY_TYPES`. The peers' figures are from a separate run (peer-tuning.md).

| Wall s | `shipment_totals` | `latest_events` |
|---|---|---|
| Key ranges | 4.14, 3.79, 4.01 | 17.12, 16.79, 16.87 |
| Hash exchange | 9.29, 8.13, 8.16 | 31.35 (one run) |
| Spark with Comet | 8.7, 8.4, 9.1 | 33.0, 31.9, 29.1 |
| Spark | 23.7, 20.1, 19.2 | 45.4, 41.2, 42.4 |

On input that is not ordered by the key, expect the exchange's row: level with Comet, and for the window
only 1.35 times as fast as Spark. Ranges trust the files' statistics, as pruning does.

## A cheaper exchange

`container_totals` and `latest_container_events` group by a text key that the input is not ordered by, so they need the
exchange. Thread CPU for each file of `container_totals`, eight batches at a time in a 1 GB heap, on an overloaded machine:

| | Map, s | Reducer, s | Exchange, MB |
|---|---|---|---|
| DuckDB's partitioned `COPY` (16 buckets; the others have 32) | 2.10 | 0.96 | 57 |
| The Java encoder, with one open file for each bucket; the Java scan in reducers | 1.39 to 1.52 | 0.94 to 1.10 | 40 |
| DuckDB's reader in reducers | 1.45 | 0.77 | 40 |
| No bounds, and no dictionary or zstd for numbers (chosen) | 1.33, 1.30 | 0.74, 0.78 | 46 |
| Twice the buckets, for smaller hash tables (against the second row) | 1.66 | 0.97 | 41 |

Nested and rare types still use `COPY`, because the Java encoder converts them to Iceberg's types. Segments are Parquet
files either way, so the stored format is unchanged. Comet aggregates before its shuffle, and this exchange carries every
row; a partial aggregate in the maps is the remaining large gain, and was not built.

`bin/benchmark reference --stores 1 --files 16 --peers comet,spark --query ...` at `a23f436`. The engines alternated
on the same eight cores, which other work also used (load average 24 to 48 on 32 cores). Every result was checked.

| Wall s | Stagewrite | Spark with Comet | Spark |
|---|---|---|---|
| `container_totals` | 7.75, 5.86, 6.68 | 8.21, 8.28, 8.57 | 16.8, 18.7, 17.6 |
| `latest_container_events` (two runs) | 7.51, 11.13 | 28.3, 36.2 | 53.1, 47.6 |
| `latest_events`, by key ranges | 5.56 (5.52 to 5.79) | 23.2 (22.0 to 25.5) | 24.5 (24.4 to 25.4) |

The last round of maps is now split like that of a row-local job, which was not timed alone.

### Many buckets

At its share of the heap the encoder finishes all files, so a bucket gets several segments. They adjoin, and one request
reads them. With many buckets that fragments the exchange, so above 512 open columns DuckDB first sorts by bucket:

| Buckets of 4 columns | Unsorted: segments of a map, CPU s of both stages | Sorted |
|---|---|---|
| 256 | 1,280, 4.2 | 262, 4.2 |
| 1,024 | 6,144, 9.3 | 1,028, 4.8 |

### Limits

Requests grow with maps times buckets. A merging stage between the two would remove that, at the price of writing
everything twice; it was not built. Instead consecutive batches are combined into at most 2,048 maps, and an input above
2 TB is refused. That bounds the reads at 2.1 million, and the index, now in primitive arrays, at about 30 MB in a worker.
These are calculated: the largest runs had 2,048 tiny maps with 64 buckets (13 s in one process with a 512 MB heap, equal to
an unsplit run), and 16 full-size maps with 1,024 buckets.

## Partitioned Iceberg inputs

Tests over identity partitions of eight types, with NULL keys, a widened key and changed specs, found no wrong result. Bucket
partitions were ignored, and now avoid the exchange. `truncate` and the time transforms do not: writers have disagreed on
their values for overflowing integers and for times before 1970, which would divide a key between two batches.
