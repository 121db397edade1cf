# The cost of PLAIN pages

## Problem

With PLAIN and dictionary pages as the default, the reference job took 46% longer than in 0.1.0, which wrote delta encodings. The new planner,
guards, checksums and engine processes were suspects too.

Equal work varied by a factor of two on every machine. So profiles are in units where the input's zstd decompression, which does not change, is 100.
Each row is one `perf` profile of the worker.

| Version | zstd compression | Java and its copies | DuckDB | Kernel and JVM | Total |
|---|---|---|---|---|---|
| 0.1.0 | 22 | 102 | 49 | 30 | 303 |
| PLAIN, before this work | 145 | 97 | 45 | 27 | 414 |
| After it | 75 | 113 | 48 | 32 | 367 |

Compression is the whole regression.

## Roofline

An 8-byte PLAIN value is a few literals and a match of its high bytes: one zstd sequence. Of 125 parameter sets, none that finds those matches took under
16 ns for a value, and level 1 took 17 to 33. Packing a dictionary id takes under 1 ns. So the writer can only have fewer PLAIN values.

## Options

Thread CPU time to encode columns of an in-memory table, the best of four or five repeats, on a loaded machine.

| Change | Column | Before | After | Kept |
|---|---|---|---|---|
| A sorted dictionary for integers in a range of 2^24 steps | `customer_id`, 1.4 million values | 64 ms, 2.99 MB | 27 ms, 2.50 MB | Yes |
| | `freight_charge` | 72 ms, 3.77 MB | 31 ms, 3.46 MB | |
| | `fuel_surcharge` | 58 ms, 2.68 MB | 18 ms, 2.82 MB | |
| An effort with a table of 1,024 entries; zstd alone | `container_number` | 51 ns, 45.9 bits | 43 ns, 44.4 bits | Yes |
| An effort with matches of 4 bytes; zstd alone | Timestamps of whole seconds | 24 ns, 43.8 bits | 27 ns, 37.5 bits | Yes |
| Negative levels, whose step equals the literal count; zstd alone | `weight_kg` | 22 ns, 28.7 bits | 19 ns, 30.1 bits | No |
| Run-length encoding of short runs of ids | `o_orderdate` after a join | 2.11 MB | 1.12 MB | Yes |
| Closing a dictionary whose growth will pass its limit, with faster comparisons | `c_name` after a join | 224 ms, 2.52 MB | 130 ms, 1.99 MB | Yes |
| Sequences computed by the caller, for `ZSTD_compressSequencesAndLiterals`; a prototype in C | Four kinds of numbers | 21 to 26 ns | 16 to 22 ns | No |
| A scalar function as the consumer, in place of the result stream; a prototype, the query alone | Reference, flat and nested rows | 207, 287, 524 ms | 197, 249, 421 ms | No |

- An earlier trial of large dictionaries lost ([parquet-encoder.md](parquet-encoder.md)), because it hashed, and an entry in order of first appearance costs
  as much as a PLAIN value. A bitmap needs no hash, and a sorted entry takes about 10 bits. The price is that a chunk's values stay in memory, at 4 bytes each, until it ends.
  Two small samples then price both encodings.
- The efforts are sampled for each column of a writer, no longer for each column chunk, so small partitions also get a cheap one. The choice depends on sizes,
  not on times, so a replay writes the same bytes.
- The caller's sequences need an experimental API that zstd-jni lacks. The gain does not justify a second native zstd.
- The driver's scalar functions refuse nested types and ENUMs. The prototype passed JNI an object of another class, which is undefined behaviour.
- Writing the frames of fixed-width values in Java would avoid most of the 16 ns. It was not built, for the reason in [input-decompression.md](input-decompression.md).

Smaller changes, by their share of a profile:

| Change | Effect |
|---|---|
| Contiguous lists are expanded in bulk | 2.9% of the nested job became 1.4% |
| Levels are packed from bytes | 3.3% became 1.4%, with the packing of ids |
| The scan unpacks only the ids of selected rows | 2.2% of the reference job, where 32% pass, became 2.0% |
| A scan of one round is cut into four, and its last round halved | The nested job's stage over its computing time for each slot: 1.77, then 1.21, then 1.13 |

## Wrong guesses

- A first search over zstd's parameters promised twice the speed. With the sets interleaved and 13 repeats, the gain was a quarter.
- I let strings with one address share a copy, for joins and dictionaries ("Give zstd less to do in PLAIN and dictionary pages"). DuckDB's result stream copies every
  string, so it never applied. "Speed up levels, lists and string bounds in the encoder" removed it.
- Pages of 4,096 values, which stay in the cache, saved 1% of the time and added 1 to 4% to the size.

## Result

The three versions ran at the same time on the same cores, with `reference --files 8 --slots 2 --runs 7 --stores 1`. Median worker CPU seconds, and the output of 32 files:

| 0.1.0 | Before | After |
|---|---|---|
| 10.1 (9.2 to 11.1); 1,068 MB | 14.6 (12.2 to 17.1); 1,138 MB | 12.4 (11.1 to 15.1); 1,099 MB |

Half of the regression remains: four columns of nearly distinct numbers and one of codes. Outside zstd and DuckDB, no function has more than 2.5% of the profile.

Three alternating invocations of the whole job on an otherwise idle 8-core VM gave medians of 6.99, 7.67 and 7.00 s for 0.1.0; 9.74, 9.00 and 6.44 s before; and
8.65, 9.05 and 8.82 s after. That host's speed changed by half within minutes, which is the likely cause of the 6.44.

The side-by-side comparison at `378ff130` gave the same 23%: 9.0 CPU s (7.7 to 10.8) against 7.3 (6.4 to 7.7).

The `output` suite has a target of 2x Comet for each query, with no larger output. Two series of three runs on that VM;
[The record of 0.2.0](earlier-figures.md#large-outputs) has the times of the second. All outputs are smaller than Comet's.

| Query | `286de92a` | `5d02263d` | Status | The worker's profile |
|---|---|---|---|---|
| `invoice_lines` | 1.82x | 1.86x | Missed | Decompression 27%, compression 20%, Java 28%, DuckDB 13% |
| `nested_lines` | 1.99x | 1.74x | Missed | DuckDB 39%, Java 26%, compression 22% |
| `joined_lines` | 3.17x | 2.76x | Met | DuckDB 43%, Java 23%, zstd 17% |

A lead for nested rows: DuckDB builds a list of key-value structs in 169 ms where the equal map takes 250, and the encoder could read either.

pyarrow and Polars read six results of 0.8 to 5 million rows with equal values, and fastparquet the five flat ones.
