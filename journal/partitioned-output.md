# Partitioned output and safe statistics

## Problem

A batch may hold one partition or thousands, in any order. Readers prune by partition values and bounds, so one that
differs from the reader's idea of it drops rows silently.

## Fan-out, not sorting

Sorting in DuckDB keeps one file open, but needs the transforms in SQL and costs every batch a sort, though most have one
partition. It was not built. The writer keeps one file for each partition and groups each chunk's rows. If a transform
preserves order and a chunk's minimum and maximum agree, no row is looked at; otherwise it runs once for each distinct value.

Reference batch, minimum thread CPU ms of five repeats, one run on an overloaded machine:

| Partitioning | Files | ms | MB |
|---|---|---|---|
| None | 1 | 1,256 | 33.4 |
| `day(event_timestamp)` | 1 | 1,169 | 33.4 |
| `carrier_code` | 12 | 1,107 | 31.8 |
| `bucket(16, customer_id)` | 16 | 1,423 | 34.0 |
| `bucket(2000, shipment_id)` | 2,000 | 10,151 | 41.7 |

The last row is the price: a chunk has one row for each partition, and every value touches another writer's memory. Holding many
chunks and writing them partition by partition should help; it is not built.

Copying each vector to an array once, and gathering each partition's rows from there, helped a little. Median CPU ms of 12 warm
batches, side by side on a loaded machine: `carrier_code` 1,344 to 1,197; 16 buckets 1,434 to 1,413; 256 buckets 3,010 to 2,655.

With eight such batches at once in a 1 GB heap, files are finished early, over 8,000 for each batch, and the heap is
exhausted: a batch holds the statistics of all its files until it is staged, about 4 KB each. Limiting the files
that wait for upload to 256 did not prevent that. With 384 MB for each batch, one takes 9.9 to 14.3 CPU s and writes 4,723 files.

The first memory limit was 256 MiB for each writer, which eight slots in a 1 GB heap cannot afford. It is now a share of the heap.
At the limit, buffered values are encoded first, which shrinks them about six times, and only then are files finished early.

## What the readers taught

`FilteredReadTest` compares filtered reads with a full scan.

- I expected identity partitions to work for every type. pyiceberg 0.11.1 returns no rows for a filter on a UUID partition, and
  decodes a double partition value as a 32-bit float. Iceberg Java's row filter orders NaN above every number, and its manifest
  filter does not. Identity on `uuid`, `float` and `double` is therefore refused.
- For the same reason a column with a NaN has no bounds, although the specification allows bounds that exclude it.
- Timestamps are floored to the second before Iceberg's time transforms, so that 00:00:00.999999 before 1970 stays in its own day.

## Importing files

Staging another program's file unchanged would need a name mapping, a rewritten footer, trust in its statistics and a scan for its
partition values. Encoding its rows again costs CPU, but reuses the one path that is tested.
