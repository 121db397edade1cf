# A Parquet scan in Java

## Problem

The reference job is bound by the worker's CPU, and 63% of that was inside DuckDB (main-job-pipeline.md). Twice
Comet's speed needs about 0.7 times the CPU. DuckDB decoded and validated all rows to keep a third, and a
tiny batch ran three statements.

All figures are from a 32-core AMD EPYC VM at a load average of 40 to 110, where equal work varied by a factor
of two. Two methods cancel that:

- A **ratio** is the median over pairs of batches. Two builds run alternately on one thread, in two class loaders,
  and each batch is a fetch from a local file and a compute. Its quartiles lie about 0.05 to 0.1 to either side.
- A **unit** is 1% of the `perf` samples in the input's `ZSTD_decompressSequences`, about 1 ms for each million rows.
  Totals repeat within about 10 units.

## Design

`query/input/scan` decodes flat columns in blocks of 4,096 rows. It evaluates the filters that the analysis
proved, on dictionaries where it can, and copies the rows that pass into the vectors of a table function. DuckDB runs
the unchanged query, so a filter may keep too many rows. Page headers decide beforehand whether a file is supported.
Decoders work on Java arrays, and DuckDB owns the memory of every string that it is given.

## Result

Ratios to the build before the scan:

| Query | Input | Ratio |
|---|---|---|
| `invoice_lines` | Reference (DuckDB, zstd) | 0.83, 0.87 |
| `invoice_lines` | Rewritten by pyarrow, Snappy | 0.88, 0.90 |
| A comparison that keeps 2% | Reference; pyarrow | 0.90; 0.84 |
| `shipment_totals`, with its key range | Reference | 0.99, 1.01 |
| All rows and columns | Reference; pyarrow | 0.99; 1.07 |
| A `LIKE`, which the scan cannot apply (an early build) | Reference; pyarrow | 1.13; 1.23 |
| One year of `lineitem`, joined to `supplier` | TPC-H, Snappy | 1.15, 1.14 |
| 98% of `lineitem` | TPC-H, Snappy | 1.04 |
| A projection of 100 rows | pyarrow | 0.41 |
| `invoice_lines` on 1,000 rows | pyarrow | 0.53 |

So the scan is no better reader in general. It wins on `IN`, which DuckDB applies only above its scan, and on tiny
batches, which share a view and a prepared query. DuckDB still binds and optimizes that query for each execution.

DuckDB's reader therefore keeps large batches without a filter, and Snappy files without an `IN`. It also keeps
processes with under 1.5 GB of work: a cold `run` over 320 MB took 3.4 to 4.3 s with the scan and 2.5 to 3.0 s without,
because of the JIT.

`bin/benchmark batch-cpu --runs 5 --warm-up-runs 5` in a 1 GB heap puts the whole batch at 0.71, 0.78 and 0.79 times
DuckDB's `COPY`. Before, it was 0.95, 1.02 and 1.16.

`bin/benchmark reference --runs 2 --stores 1` on 12 cores, three clusters of each build in turn, at a load average of about 30.
The later build also has the other changes of that period. The job takes about 0.85 times as long, so 0.7 is missed.

| Build | Wall time, s | Worker CPU, s |
|---|---|---|
| Before (b5cd36b) | 8.34, 7.37, 7.56, 7.36, 7.06, 6.54 | 59.8, 54.1, 53.6, 52.6, 51.1, 48.9 |
| After | 6.32, 6.42, 6.86, 6.31, 6.78, 5.99 | 46.5, 47.4, 50.9, 46.5, 49.6, 44.4 |

## Each change

| Change | Effect on `invoice_lines` |
|---|---|
| The scan with zstd streams, to keep pages out of memory ("Scan flat Parquet columns in Java", acb481b) | Ratio 1.21 |
| Whole pages instead | Ratio 0.90 |
| Short `IN` lists stay one operator; as a disjunction, DuckDB sorts the rows that pass | 0.97 of the above |
| Masks in place of branches on string lengths, and shorter loops, in the encoder | About 5 units, within the noise of a ratio |
| The parallel collector | 306 to 323 units, against 323 to 336 with G1 |
| A worker heap of 384 MB for each slot in a local cluster, in place of 1 GB in all | Collection pauses of 0.14 s a job, against 0.26 to 0.30 s |

Filters that yield bit masks, in place of a byte for each value, took a filtered aggregate from 1.19 to 0.98.

## What failed

- **zstd-jni in place of DuckDB's zstd.** In one process they had 20.7% and 20.5% of the samples.
- **zstd streams.** Alone, a stream is 5% slower than one call. Alternating between six columns it was about 70% slower,
  probably because each column's match window left the L2 cache. Streaming one column after another, with a copy
  of each piece, took 88.8 ms against 90.7 ms, which does not pay for staging whole columns.
- **A zstd sequence decoder in Java**, in two passes so that cache misses overlap, with the library decoding literals. It
  was correct and took 1.7 to 2.3 times as long on the large columns, even with unchecked memory access.
- **Dictionary vectors.** The driver cannot create them, so the join hashes every string, for 12 units. Emitting ids
  and joining them to a `VALUES` list does create them: 299 to 311 units against 309. That does not justify the risk of another join order.
- **The driver's chunk writer.** It zeroes each vector and gives it a validity mask. `StagewriteTableFunction`
  bypasses it. This was not measured alone.
- **aircompressor's Snappy** took 2.2 times as long as DuckDB's. snappy-java takes 1.5 to 1.8 times as long.
- **Gathering straight from the page**, without a copy: the 5 units moved from the copy to the gather.
- **A dictionary probe without branches**: 17 units against 15.
- Huge pages for the heap, AVX2 in place of AVX-512, blocks of 2,048 rows, output pages of 4,096 values, tables of masks for inline
  strings, fewer zstd samples and other zstd strategies changed nothing measurable, or lost.
- **The parallel collector in a 1 GB heap** (`NewRatio=5`) paused 0.39 s a job, and G1 0.26 s.

The differential test found one wrong answer before the scan was in use: a comparison with a `DECIMAL(38)` read its
values as single words.

## What remains

A row group of `invoice_lines` costs about 310 units:

| Part | Units |
|---|---|
| zstd on the input | 108 |
| DuckDB: the filter again, the join, arithmetic and the result stream | 75 |
| The scan's loops | 31 |
| The encoder's loops | 33 |
| Array copies and other Java | 27 |
| zstd on the output | 17 |
| The kernel, libc and JNI | 19 |

No Java loop exceeds 8 units. Three times Comet's speed would need about 190, of which zstd and the system take 144.
I expected 0.7 from the scan alone, and was wrong about how little of DuckDB's time its decoding took.
