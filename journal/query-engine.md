# Query engine and batch execution

## Problem

Each batch must run the user's SQL with single-machine semantics, in a JVM worker, at less CPU than
Spark with Comet. A job may have 250,000 batches, so the fixed cost of a batch matters too.

## Choice

Embedded DuckDB, one single-threaded instance for each slot. In measurements taken before the project
(32 reference files, 8 cores, local files), tuned DuckDB took 6.1 to 6.4 s, Spark with Comet 11.8 to
14.7 s and Spark 30.3 s. DuckDB also exposes its bound plan, which the classifier needs.

- **Engines are pooled for each job.** A 1,000-row batch took 8 to 10 ms on a reused instance and 31 to
  59 ms on a new one. An engine whose query failed or was cancelled is closed, never reused.
- **A batch has three phases**: fetch, compute, stage. Only compute holds an engine, so a worker overlaps
  store requests with computation. A phase runs only after the one before it succeeded.
- **The clock is pinned by macros** that hide `now()` and its relatives. The SQL text stays unchanged.
  `age(x)`, `current_localtime()` and `current_localtimestamp()` read the clock although
  `duckdb_functions()` calls them consistent, so that flag alone is not enough.
- **The batch size is chosen by simulation.** The planner splits the input at seven sizes near 160 MB and
  keeps the one whose busiest slot reads the fewest bytes. `BatchSizerTest` checks uneven inputs, such
  as 32 files on 30 slots and one file with half of the bytes. The gain in wall time was not measured.

`bin/benchmark planning /dev/shm`, 32-core AMD EPYC, the medians of three invocations:

| Step | ms |
|---|---|
| Plan and open a 1,000-row job | 54.6, 43.6, 56.7 |
| Fetch, compute and stage a 1,000-row batch on one thread | 3.8, 2.9, 3.4 |
| Plan and open 250,000 batches over an Iceberg input (no column statistics, no request latency) | 135, 123, 141 |

## What failed

- **`error()` as the value of columns that were not fetched.** It would expose a wrong column analysis,
  but it is volatile, so DuckDB pushed no filter through the view. Comma joins stayed cross products, and
  the TPC-H test at scale factor 0.01 was stopped after 10 minutes; it now takes 12 s. Such columns are NULL,
  and the analysis has its own guard (classifier.md).
- **Small inputs as tables instead of views** changed a tiny batch of the reference query from about 6.8 ms
  to between 5.1 and 6.7 ms, within the noise, and would copy the input into every engine. Not adopted.
- **Disabling `top_n_window_elimination`** for the deduplication window: 2.53 s against 2.57 s a file.
