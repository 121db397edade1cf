# The exchange format

## Problem

Segments were Parquet files. That lost `HUGEINT`, `INTERVAL` and `TIMETZ` values unless each was converted, needed a second writer for nested types,
and gave each segment a footer. A reducer downloaded its segments and then copied them into one file. Encoding got slower with each partition, because a
chunk of 2,048 rows gave every open file only a few. Every worker held the whole index, so exchanges were limited to 2 TB.

## Options

| Option | Why not |
|---|---|
| Parquet, with conversions and a scatter before the encoder | Not built. Each lossy type needs a rule, and a missed one is a wrong result. 46 million segments would have 46 million footers. |
| Arrow IPC | Not built. In an earlier prototype it wrote 1.25 to 1.42 times the plain size, and with zstd took more CPU than the Parquet encoder. |
| **DuckDB's vectors, bit-packed** | Chosen. There are only four layouts, so one encoder carries all of `test_all_types()`, variants and aggregate states. Blocks concatenate, so a reducer scans the bytes as it downloaded them. It loses filter pushdown and statistics, which a stage's SQL rarely needs. |

A partition is a range of the key's hash, not its remainder. The sides of a join can then choose their partition counts alone, and a batch can take
any adjacent partitions in one read.

## The encoder

`bin/benchmark exchange`, in CPU nanoseconds for each row, including the query that produces the rows. The machine was loaded: repeating a
measurement changed it by up to 30%. Each change was measured alone, once.

| Rows; stored and decoded bytes | Partitions | Query alone | First version | Each chunk grouped by partition | Read |
|---|---|---|---|---|---|
| 3 numbers; 7.5 and 20 | 64; 512 | 6 to 11 | 32; 49 | 35; 45 | 5 to 8 |
| `lineitem`; 26 and 186 | 64; 512 | 68 to 99 | 504; 773 | 449; 425 | 58 to 72 |
| 9 columns of events; 18 and 102 | 64; 512 | 52 | 293; 401 | 186; 248 | 29 to 50 |

Packing bits was 2% of the first profile. Most of the rest was cache misses, from gathering one partition's rows out of a large buffer. Sorting each
chunk by partition costs little, since its rows are being copied anyway.

The scan stage of `aggregate_unordered`, 26 million rows into 512 partitions on 8 threads, two warm runs each:

| Rows of a block | CPU s | Garbage collection, ms | MB |
|---|---|---|---|
| Up to 1,800 | 12.8, 12.5 | 198, 166 | 391 |
| **512** | 11.3, 10.8 | 114, 56 | 401 |
| 256 | 11.2, 10.7 | 52, 36 | 417 |
| 128 | 12.5, 11.9 | 20, 10 | 445 |

Copying short strings by words, together with uploading runs without merging them, saved 4 to 10% of the scan stage of `deduplicate_events` in four
paired runs. The two were not measured apart. One unpaired run of each on a cluster showed no gain: 109 s against 87 before, while the unchanged
consumers took 111 against 91.

**Distance from the limit.** Three passes over a decoded row at about 10 GB/s would take 30 ns for the events (calculated), and zstd about 60 ns
on their one high-cardinality string. The encoder takes 130 to 240. No Java method has more than 6% of the profile. Scattering rows into a buffer for each
partition as they arrive would remove the remaining gather; it was not built.

## A cheaper writer

These changes keep the encoding. Together they took the producers of `lineitem` from 24 to 13 s of slot time.

| Change | Measurement |
|---|---|
| Numbers are buffered in 4 bytes while they fit, and packed two or four at a time | `bin/benchmark exchange`, three concurrent pairs, loaded: 7 to 18% less with 64 partitions, and 0 to 15% with 4,800. That includes the smaller zstd table below |
| A scan's ENUM codes go straight to the block's dictionary | Adding strings to dictionaries went from 3.3% of the profile to 1.5%, and DuckDB's cast is gone |
| Within one machine, strings are compressed only if they shrink to a quarter | 1,057 MB in place of 617. 36 CPU s against 38 for 365 partitions, and 37 against 43 for the sorted write, in separate series |

The last gain is less than zstd's 5.6 CPU s would suggest, because more bytes are copied. It is worth nothing on a network, where it is off.

No cheaper zstd setting paid. For 14 kB of comments, level 1 took 175 ns and gave 8.1 bytes a row; level -5 took 126 ns and gave 13.2. LZ4 was twice as fast as level 1, and gave 12.8.
A hash table of 4,096 entries saved 4% of the time at the same size. It then made exchanged events 4% larger, and "Use zstd's default parameters for exchanged strings" removed it.

## Scale

- 3,828 producers and 4,096 consumers, with 64 million rows in a local directory, ran in one process with 16 slots in 69 s, and passed
  `verify --rerun`. Consumers spent 87% of their time on 15 million reads.
- With records of 9,600 producers and 4,800 partitions but no data, a consumer needs 76 requests for its part of the index
  (`ExchangeIndexTest` with `-Dstagewrite.producer-count=9600`).

## Failures

- **A table function that allocates strings can abort the process.** The first reader gave its strings to the vector with
  `duckdb_vector_assign_string_element_len`. At the memory limit that throws a C++ exception, which the 2.0.1 driver does not catch. The strings now lie in
  our own memory until the next chunk. DuckDB's zero-copy scans have the same contract, and a test checks the operators that keep values. `duckdb_list_vector_reserve` can throw
  in the same way when a list's elements outgrow their vector. That was not seen, and no other call avoids it.
- `cast_to_type` refuses the type `NULL`, so a column with a plain type name uses `CAST`.
- One mapping for each spilled run would have reached Linux's limit of 65,530 at about 6 GB of output. Runs now share mappings.
