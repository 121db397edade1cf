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

### Earlier stages, caches and broadcasts

That guard compared the stage attempts of the writing stage only. `ShuffleRecomputationTest` loses a shuffle's outputs at other
points. Of 2,000 distinct rows, the guard published:

| The shuffle's reader | Rows | Distinct |
|---|---|---|
| An earlier stage | 1,999 | 1,622 |
| A broadcast | 1,945 | 1,593 |
| A scalar subquery | 1,620 | 1,620 |
| A cache that lost one partition before the write | 1,991 | 1,633 |
| The same, **with** checksums | 1,990 | 1,620 |

The last row was unexpected. In 4.1.3, `DAGScheduler.rollbackSucceedingStages` clears the map outputs of active jobs, and no cached block.

| Option | Verdict |
|---|---|
| A `SparkListener` | Its queue drops events, and it misses a loss before the write. |
| The attempts of the scheduler's stages | Adaptive execution runs each shuffle as a job, whose stages are dropped when it ends. |
| Refuse every plan with an unchecked shuffle | Refuses every RDD shuffle and most cached joins, also without a failure. |
| **The task ids in `MapOutputTrackerMaster`** | Chosen. The scheduler updates it synchronously, and it keeps each partition's current output, last lost output and checksum mismatch while the shuffle is reachable. |

The costs: the refusal comes at the commit, not at the second attempt's first result. A deterministic query is also refused if
an unchecked shuffle was recomputed between its readers, or lost an output below a cache. The tracker is internal to Spark, as the scheduler was.

The tracker keeps no trace when a duplicate map task replaces an available output without checksums. By the source, executors then
keep getting the serialized statuses from before the replacement, until an output is lost or migrated. That case was not tested.

## Appends need a job id

A generated id made each retry of an append a new append. An id derived from the query's plan would merge two intended appends
of the same query, and Spark's application id changes with each retry. So the id is required, as in the command line. `save` is the
only way to write: `CREATE TABLE ... USING`, `saveAsTable` and temporary views are refused, so `INSERT` has no target. The
Java API and the coordinator's API already take the id as a required argument.

A required id invites a constant one, in a loop or as a session setting, and every append after the first is then skipped with
only a warning. In `514580c`, a session remembered the plan hash of each id that it committed, and refused another plan. That was
removed, because it also refused true retries: 9 of 39 DataFrames had another hash when built twice, through a `WITH` clause,
a random seed, an RDD or a UDF. No comparison can be exact, since a retry may even hold another literal, such as the current time.

`QuerySignature` compares sets instead: tables, source directories, and the class names of operators and expressions, without literals,
ids or generated names. Filter literals were considered, since a loop over days is the commonest misuse, and rejected, since a cutoff
computed from the clock is a true retry. The signature is in the plan, not in the options' hash: that keeps retries of jobs from 0.1.0
working, and lets an unfinished job run again with a corrected query.

## Killed tasks, caches and repetition

All attempts of one stage attempt shared a generation, on the guess that they read the same rows. A killed task's input can end
early, and its record then won: 3,100 of 4,000 rows were published. The generation is now the task attempt id.

Order-independent checksums pass a shuffle whose rows only changed order, so a recomputed cache of `monotonically_increasing_id()`
joined the wrong rows. Refusing every cache after any executor loss would fail under dynamic allocation. `CacheGuard` fills the cache
first, and then watches its row counter and the executors that hold it.

Refusals were too common: one lost executor failed 7 of 9 ordinary writes. Every write is now a V1 write that starts the V2 write
itself, so it can start it again. That also allows a cloned session, an option that the first table above missed: the settings need
neither stay set nor be restored under a concurrent write.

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

At 250,000 tasks, on 20 cores that other work overloaded, one run each:

| Writer | Table on | Peak live heap | Wall time |
|---|---|---|---|
| None | | 481 MB | 393 s |
| Connector | tmpfs | 596 MB | 494 s |
| Connector | ext4 | 597 MB | 600 s |

The connector adds 115 MB, or 460 bytes a task. Iceberg's writer was not run at this size; extrapolated linearly, it adds 1.9 GB.

### Why 250,000 tasks were slow

The guess was something quadratic or a leak. It was a fixed cost for each file: 40,000 tasks took 260 s, and 54% of the tasks' CPU
parsed Hadoop's default configuration, which Iceberg's appender does for every file. Its footer also went to the file without a buffer.
The connector now uses Parquet's file writer directly. On ext4, 55% of a one-row task's time is then `fsync`.

### The 1.9 GB on the tasks' side

The first version of the benchmark ran tasks in the driver's JVM, and reported 1,945 MB. 12,000 tasks reproduced 1,285 MB. The
collector's log showed two causes, and no growth with the task count:

- Full collections left 400 to 600 MB of byte arrays, about 1 MB for each file since the previous collection. Parquet compresses each page
  with a `ZstdOutputStream`, which has a finalizer and refers to the file's 1 MB buffer. That is inferred from the source and from
  histograms, not from a heap dump. `PageCompressor` uses no such stream.
- The rest was the sampler's error. While a thread is in a JNI critical section, `System.gc()` becomes a young collection, whose result
  the sampler read as live. It now reads full collections only.

## Partitioned output

Without a function catalog, a path-based source cannot ask Spark to sort by `day(...)`. Closing the least recently used file makes
a file for every few rows of unsorted input, and unlimited open files exhaust the heap. So 16 partitions are written directly, and
rows of the others pass through Spark's spilling sorter. The test gets 120 files for 120 interleaved partitions.

## Parquet

Spark's own `ParquetWriteSupport` takes its calendar rebasing from the session, and was not used. `RowEncoder` first fed Iceberg's
Parquet appender.

Avoiding boxed values was expected to beat Iceberg's writer. It did not: on 8 input files, on a shared machine, the connector
took 83 and 73 CPU seconds (zstd 3) against 83 and 70 (zstd 1). The dictionary limit mattered instead: 32 KiB rather than 2 MiB took
Iceberg's writer to 61 and 48 CPU seconds, with 1% smaller output. The connector and the peers both use it. A column with a few thousand or more
distinct values then relies on zstd alone.

With equal Parquet settings, on `invoice_lines` through the store and alternating with Iceberg's writer, the connector took 25.3 and 20.1 s
against 28.6 and 23.6 s, for the same 1,171 MB. A time limit ended its third run; Iceberg's took 20.1 s. Times fell throughout as other load
ended, and the connector ran later in each round, so this shows parity, not a gain. peer-tuning.md has the command.

### Encoding a page at a time

Over half of a task is Spark's scan and join, which no writer changes. The table gives the writer's CPU samples divided by the task's
other samples, in one profile each of five writes of two reference files:

| Writer | Ratio |
|---|---|
| Iceberg's appender | 0.86 |
| Parquet's column writers, one zstd context, no size statistics ("Write the connector's files without Iceberg's appender") | 0.84 |
| **`ColumnChunkWriter`** | 0.64 |

Tuning the library was expected to give 8% and gave nothing. Its column writer makes separate virtual calls for each value's two levels,
dictionary, fallback check, statistics and Bloom filter. `ColumnChunkWriter` appends plain values to one array, and computes the
statistics and the dictionary when the page ends. Level and dictionary encoding, page headers, indexes and the footer remain Parquet's.
zstd is 27% of what remains. Delta encodings were left out, because older Iceberg readers cannot vectorize them.

`bin/benchmark reference --stores 1 --peers-only --peers connector,spark --files N`, alternating, in seconds:

| Files | Its 8 cores | Connector | Iceberg | Connector, CPU | Iceberg, CPU |
|---|---|---|---|---|---|
| 8 | Reserved, on a busy machine | 7.5, 6.9, 6.3 | 8.3, 8.2, 7.7 | 51, 47, 42 | 62, 60, 55 |
| 16 | Reserved, on a busy machine | 11.7, 12.8, 11.8 | 14.2, 15.6, 14.6 | 85, 88, 85 | 102, 109, 105 |
| 32 | Overloaded by other work | 64, 90, 59 | 56, 86, 50 | 174, 169, 174 | 220, 215, 218 |

In the last row each peer got only 2 to 4 of its cores, and the connector took longer with 20% less CPU. That was not investigated.

### Bounds with NaN

The connector recorded the bounds of the other values. Spark orders NaN above every number, so `x > 5` skipped
a file of {1, NaN} and lost a row. Such a column now has no bounds. Files that were written earlier keep theirs until they are overwritten.

## Tests

Spark never starts a speculative task on the original's host, and local-cluster mode gives all executors one host name. The tests
start the same master and workers themselves, as `127.0.0.1` and `localhost`. They are a module of their own, because the
unrelocated `iceberg-core` and Iceberg's Spark runtime cannot share a class path.
