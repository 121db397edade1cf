# Applying Iceberg delete files

## Problem

One deleted row made a table unreadable. A scan with 1% of its rows deleted should cost at most 20% more.

## Decision

Iceberg's own scan planning assigns delete files to data files. The fetch turns every kind into one bitmap for each data file, and
writes it as a BOOLEAN column of the local copy. Both readers then filter by that column.

An anti-join in the batch's SQL was not built. DuckDB may swap the sides of a join, which loses the input order that `first()`, `last()`
and reproducible exchanges need. The price of the bitmap is that equality deletes read their key columns twice.

Iceberg's library decodes deletion vectors. Parquet delete files need a DuckDB engine, because the fetch has no other general reader.

## Figures

Tables that Spark 4.1 wrote, 12 million rows in four files, 1% deleted. Whole jobs in one process, alternately without and with the
deletes; medians of 11 in ms, at a load average of 35 on 32 cores. The minima of the last two rows give ratios up to 1.36.

| | A selective sum | A grouped sum of six columns |
|---|---|---|
| Position deletes, an engine kept only while a batch is open | 536 to 822 | 1,248 to 1,592 |
| Position deletes, engines kept for 30 s | 613 to 678 | 1,430 to 1,600 |
| Deletion vectors | 579 to 618 | 1,322 to 1,538 |

The first design assumed that overlapping batches would keep an engine alive. Batches that run one after another each started their own.

`bin/benchmark scan` gives the CPU time of one batch: 11 to 20% more for three scans of 3.2 million rows, and 48% more for a scan of 25 ms,
because decoding a delete file takes at least 7 ms. Equality deletes were not timed.
