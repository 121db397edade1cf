# The Spark connector

## Two layouts of one shuffle

The first design relied on Spark: put (write id, stage attempt) into each record's key, commit the generation that Spark
accepted for each partition, and trust Spark to fail or roll back when a recomputed shuffle differs.

That guess was wrong for Spark 4.1.3. It compares recomputed map outputs only with
`spark.sql.shuffle.orderIndependentChecksum.enabled` and `...enableFullRetryOnMismatch`, and both default to false. With both
false, `repartition(4, random_udf())` and a fetch failure after three of four partitions make even `collect()` return wrong
rows. `ExecutorFaultTest` keeps that as its control.

| Option | Verdict |
|---|---|
| Trust Spark's defaults | Publishes wrong rows. |
| Refuse results of two stage attempts | Safe for the last shuffle only, and fails deterministic jobs after every fetch failure. |
| Require the two settings | The first write of every user fails, also of queries without a shuffle. |
| Set them for the write and restore them | Races with concurrent writes in the session. |
| **Set them unless the user has, and refuse two stage attempts if the user turned them off** | Chosen. The cost is a per-row checksum in the session's later shuffles, which was not measured. |

## A rerun after a lost driver

A rerun may have another partition count, and its rows may be distributed differently, so no staged batch can be reused. It
replaces the job's plan by a conditional state update, which also fences the earlier driver. Tasks get the state from their
driver and never read it, so a task of the earlier driver cannot pick up the new plan.

The base version is read when `save` is called, not when the plan is written. With adaptive execution all shuffle stages run
before Spark reports the partition count, so an overwrite would otherwise miss commits made during them.

A `BatchWrite` cannot stop Spark from running the query. For an ended job the table therefore offers a V1 write that does nothing.

## Driver memory

Spark keeps every task's commit message until the commit. Iceberg's messages hold the data files with their statistics; ours
hold two integers. The driver reads each record from the store on a thread pool, because `onDataWriterCommit` runs on Spark's
scheduler thread. That costs one GET for each task.

Peak live heap of the driver by `bin/benchmark spark-driver-memory --tasks 25000`, one run each:

| No writer | Connector | Iceberg's writer |
|---|---|---|
| 107 MB | 126 MB | 298 MB |

At 250,000 tasks Spark without a writer holds 444 MB. Extrapolated linearly, the connector adds at most 0.2 GB to that and Iceberg 1.9 GB.

The first version of the benchmark ran tasks in the driver's JVM. There the connector committed 250,000 tasks with a peak of 1,945 MB, but
25,000 tasks also reached 1,266 MB, and a histogram showed mostly byte arrays. With a separate executor they left the driver. What holds them
on the executor's side is not known.

## Partitioned output

Without a function catalog, a path-based source cannot ask Spark to sort by `day(...)`. Closing the least recently used file makes
a file for every few rows of unsorted input, and unlimited open files exhaust the heap. So 16 partitions are written directly, and
rows of the others pass through Spark's spilling sorter. The test gets 120 files for 120 interleaved partitions.

## Parquet

Spark's own `ParquetWriteSupport` takes its calendar rebasing from the session, and was not used. `RowEncoder` feeds Iceberg's
Parquet appender, which also computes the manifest statistics.

Avoiding boxed values was expected to beat Iceberg's writer. It did not: on 8 input files, on a shared machine, the connector
took 83 and 73 CPU seconds (zstd 3) against 83 and 70 (zstd 1). The dictionary limit mattered instead: 32 KiB rather than 2 MiB took
Iceberg's writer to 61 and 48 CPU seconds, with 1% smaller output. The connector and the peers both use it. A column with a few thousand or more
distinct values then relies on zstd alone.

With equal Parquet settings, on `invoice_lines` through the store and alternating with Iceberg's writer, the connector took 25.3 and 20.1 s
against 28.6 and 23.6 s, for the same 1,171 MB. A time limit ended its third run; Iceberg's took 20.1 s. Times fell throughout as other load
ended, and the connector ran later in each round, so this shows parity, not a gain. peer-tuning.md has the command.

Iceberg's appender parses Hadoop's default configuration for every file, which shows in thread dumps of one-row tasks. It is not fixed.

## Tests

Spark never starts a speculative task on the original's host, and local-cluster mode gives all executors one host name. The tests
start the same master and workers themselves, as `127.0.0.1` and `localhost`. They are a module of their own, because the
unrelocated `iceberg-core` and Iceberg's Spark runtime cannot share a class path.
