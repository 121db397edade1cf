# A Parquet encoder fed from DuckDB's vectors

## Problem

Writing was about half of a reference batch's CPU time with DuckDB's tuned `COPY`. `COPY` also stores some types with
loss, gives statistics that Iceberg cannot use as they are, needs a temporary file, and has no Iceberg partition transforms.

## Roofline

A batch has 1,375,677 rows of 14 columns: 19 million values, 200 MB as vectors, 33 MB encoded. The query alone takes
0.72 CPU s of `COPY`'s 1.39 s, so no writer gets below a ratio of about 0.5. Nearly half of the query is zstd
decompressing the input. A target of 0.7 for the whole batch leaves 0.25 s for leaving DuckDB, encoding, and moving
106 MB through sockets.

## Options

CPU seconds for the query and the writer, from `bin/benchmark batch-cpu --runs 5 --warm-up-runs 4` on a 32-core AMD EPYC
VM, with the six variants running side by side. Each figure is the median of one process; each row changes one thing.

| Variant | Three processes | MB |
|---|---|---|
| DuckDB's `COPY` (the baseline, commit `2cad5a7`) | 1.62, 1.52, 1.27 | 32.4 |
| **The encoder** | 1.18, 1.07, 1.08 | 33.4 |
| zstd level 1 on every page | 1.21, 1.23, 1.19 | 31.6 |
| DuckDB's default streaming buffer, 10 MiB in place of one chunk | 1.21, 1.18, 1.06 | 33.4 |
| Pages of 4,096 values in place of 14,336 | 1.33, 1.08, 1.10 | 33.8 |
| Plain strings ("Write strings in the plain encoding", d67d098) | 1.31, 1.13, 1.09 | 34.4 |
| Plain strings and plain integers | 1.57, 1.42, 1.45 | 36.7 |

The machine's noise is about 10%, so smaller effects were judged by `perf`, in units where the input's
`ZSTD_decompressSequences` is 100 and a batch is about 330:

| Change | Effect |
|---|---|
| Entropy coding without a search for matches (`minMatch` 7, `hashLog` 6) | zstd 26 to 11; 1.9 MB more |
| The same with `hashLog` 9, or with the default table | zstd 15; 23 |
| Plain strings | zstd about 32: the length prefixes make the search worth its price again |
| A streaming buffer of one chunk | About 10 less, in `malloc` and cache misses |
| Bulk copy when a validity mask has no NULL; a string hash with one multiplication | Nothing measurable |
| Turning off join filter pushdown, the IN rewrite or dynamic OR filters | Nothing measurable |

## Decision

One Java encoder serves every type, and `COPY` is not used for results.

- Vectors are copied in bulk through the driver's C API bindings. Its public chunk reader has no nested types, and treats a
  failure in mid-stream as the end of the result. `NativeFunction` holds all of the reflection.
- Types are converted in Java, so a query is bound once, and errors name the column.
- Every 16th page of a column is a sample that chooses zstd's effort. Entropy coding must save 6% of the page, and the search
  for matches another 15%.
- Delta encodings stay, although Spark needs Iceberg 1.11 to read them vectorized. Plain encodings would serve every release,
  but are slower than `COPY`, and 32 batches would take 1,176 MB (extrapolated) against the peer's 1,168.
- Pages are heap arrays, not direct buffers: a payload can be resent at any time, and garbage collection spares it a lifetime.

Other shapes, from one run each on an overloaded machine (minimum thread CPU ms of four or more repeats):

| Result | `COPY` | Encoder |
|---|---|---|
| All 18 columns of the events | 3,250 (160 MB) | 2,121 (167 MB) |
| A list and a struct | 837 | 540 |
| Free text | 368 (10.6 MB) | 440 (11.0 MB) |
| Two random doubles | 412 (61 MB) | 239 (69 MB) |
| Two `DECIMAL(38)` columns | 463 (31 MB) | 842 (30 MB); 1,294 at first |
| 1,000 rows | 1.9 | 1.3 |

## Result

`JDK_JAVA_OPTIONS=-Xmx1g bin/benchmark batch-cpu --runs 5 --warm-up-runs 5`, three processes in turn, CPU seconds:

| Variant | Medians | Ratios to `COPY` |
|---|---|---|
| DuckDB's `COPY`, local | 1.36, 1.29, 1.68 | |
| The query alone | 0.74, 0.76, 0.96 | 0.54, 0.59, 0.57 |
| The query and the encoder, local | 1.09, 1.06, 1.42 | 0.80, 0.82, 0.85 |
| The whole batch, through S3 | 1.23, 1.40, 1.58 | 0.90, 1.09, 0.94 |

The required 1.15 is met, and the aim of 0.7 is missed.

## Wrong guesses

- I expected 3 ns a value in Java, and a ratio of 0.6. It is about 9 ns, spread over a dozen loops with none above a sixth.
  The first version was no faster than `COPY`.
- I blamed the hash function for slow wide decimals. A stronger one changed nothing; limiting their dictionary to 4,096 entries did.
- Smaller pages, meant to fit the L2 cache, gained nothing.

## What remains

Of 330 units, the query is about 215, DuckDB's copy into the result stream 25, Java 53, zstd 15 and JNI 6. Computing dictionary ids
while a chunk is still in cache might save 10. The first batch of a process costs about 1.4 s more, for the JIT.

## Delta encodings became an option

They were the default, on the guess that current readers handle them. Spark with Iceberg 1.5 to 1.10 fails on them by default, and
fastparquet silently misread 998 of 1,000 timestamps. The default is now PLAIN and dictionary encodings, as in Iceberg's writer. The
switch is a table property, since a table's readers decide it. It is resolved into the plan, so that all attempts of a job agree.

## Tuning for PLAIN

Thread CPU time to encode one reference batch from an in-memory table, the best of 10 to 20 repeats on a loaded machine, where 10% is
noise. Comet writes 36.5 MB.

| Variant | ms | MB | Kept |
|---|---|---|---|
| Delta encodings | 343 | 33.3 | As an option |
| PLAIN | 608, 635 | 36.7 | |
| zstd `minMatch` 4 to 7, `hashLog` 8 or 14 | 568 to 729 | 36.7 | No |
| zstd level -1 | 659 | 37.2 | No |
| Integer dictionaries of 131,072 entries | 718 | 37.9 | No |
| A search for matches that saves 3% in place of 15% | 651 | 35.6 | Yes, at 5% |
| Pages of 57,344 values | 560 | 36.2 | While at most 48 columns are open |
| The last two together | 541 to 567 | 35.5 | Yes |
| Copying short strings by words in place of `Unsafe.copyMemory` | No change | | No |

I expected large dictionaries to replace the delta encodings; they were slower and larger. zstd is now half of the encoder's profile, at about
one sequence for each 8-byte value, and none of its parameters changed that. An encoder that cost nothing else would be at most twice as fast.

Wide nested rows were slow in the query, not in the encoder. For 1.5 million rows, DuckDB built a `MAP` of four constant keys in
2,457 ms, `map_from_entries` in 3,610 ms, and a cast of a struct to the same map in 299 ms; encoding the whole row takes 950 ms.
`MapLiterals` rewrites the first form to the last.
