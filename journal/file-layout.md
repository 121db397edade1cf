# File layout

Each batch wrote one file for each of its partitions. 12 million unordered rows in 365 partitions became 3,285 files of 0.1 MB,
11% larger in total than Comet's 365 files.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to exchange rows | Always; at run time, for each batch's small partitions; at planning | At planning. An exchange of 9 TB is wasted on time-ordered input, and a stage has only one sink |
| How to know that the input follows the partitioning | Prove the expression monotonic; run some batches; evaluate it on sample values | Evaluate it on 64 points between each batch's footer bounds. That covers `strftime` and time zones without a list of functions. The steps are irregular, since `x % 64` maps even steps to one value |
| Where the sort ranges come from | Footers; store the result and sample it; run the last stage again for its keys | Run it again. Footers say nothing about skew or computed keys, and storing doubles the exchange. Any bounds give the right rows, so the query need not be deterministic |
| A frequent sort key | Divide its range by producer; spread it between its equal bounds | Spread it, which keeps the files' ranges from overlapping |
| A batch's small last file | Accept it; balance the last two by row group | Balance them |
| Batch size | Always one full file; keep four batches for each slot | Keep four, since a replay otherwise adds a whole round. So the 5 GB reference job has a median file of 142 MB on 2 slots, but under 10 MB on 8 |

Only the chosen options were built.

## Measurements

`bin/benchmark suite --scale 0.4 --stores 1 --queries layout,output` on 8 cores and 32 GB, which also ran the store. Medians of three
alternating runs, in seconds. Series A allowed Comet 24 GB of heap and of off-heap memory, and series B 8 GB of each. B also has later
changes to the exchange and the scan. Comet's process ended during or after the 2,526 partitions in both, probably for lack of memory.

| Query | A: ours, Comet | B: ours (range), Comet (range) | Ratio A, B | MB in B: ours, Comet |
|---|---|---|---|---|
| 64 partitions | 7.1, 12.9 | 7.5 (7.3 to 8.4), 15.6 (15.1 to 16.7) | 1.8, 2.1 | 610, 624 |
| 365 partitions | 7.5, 11.0 | 10.0 (8.2 to 10.0), 15.0 (14.8 to 17.1) | 1.5, 1.5 | 626, 631 |
| 2,526 partitions | | 9.3 (8.8 to 10.3), 23.4 (21.1 to 44.0) | none, 2.5 | 593, 603 |
| Sorted | 9.5, 11.8 | | 1.2, none | 589, 592 (A) |
| Reference job | 3.2, 5.2 | 3.1 (3.1 to 3.2), 6.1 (5.5 to 6.2) | 1.7, 2.0 | 464, 474 |
| Nested rows | 4.6, 7.8 | 4.2 (4.1 to 4.3), 8.5 (8.5 to 8.7) | 1.7, 2.0 | 636, 651 |
| Join of every row | 4.7, 7.7 | 3.5 (3.1 to 4.1), 7.9 (7.7 to 8.1) | 1.6, 2.3 | 317, 348 |

Most of the gain from A to B is a slower Comet. The target of 2x was then missed for 365 partitions and for the sorted write. The sorted
write's profile is flat: zstd 24%, DuckDB 21%, memory copies 11%, the kernel 7%, range routing 5%, and no other function above 3%.
Every row is decoded and encoded twice.

## A second design

**The limit.** A `lineitem` row has 186 decoded bytes. zstd takes 150 to 175 ns to compress its comment and 50 to 60 ns to decompress it (measured, loaded), and six
passes over the row at 10 GB/s would take 110 ns. One decoding and one encoding of 24 million rows therefore need at least about 8 CPU s (calculated), before zstd on any other
column. The writes took 40 to 65, and a fifth of the slots' time was idle in the last stage.

| Change | Gain, from the runs or profiles before and after it |
|---|---|
| Partition columns are their own exchange key, and a computed key's hash has 20 bits. Every row had carried 64 | 365 partitions exchanged 841 MB, 192 of them hashes |
| [A cheaper block writer](exchange-format.md#a-cheaper-writer) | With the row above, producers went from 24 to 13 s of slot time |
| Eight batches for each slot where they write whole partitions | Idle slots in that stage went from 26% to 12% |
| A range is sorted on the heap: a radix sort of its keys, and then one column at a time | DuckDB went from 24% to 11% of the profile. With cheaper decoding and encoding, consumers went from 31 to 21 s |
| A search without branches among the range bounds | 4.5% of 57 CPU s became about 3% of 42 |
| The sample computes the keys of a sixteenth of the rows | 2.5 to 1.9 s |
| Finished partitions pass their buffers on | Consumers' time over producers', for 365 partitions: 1.89 and 1.66 became 1.75 and 1.59 |
| The encoder reads exchange blocks without a query | Then 1.49 and 1.25; for 2,526 partitions, nothing measurable |
| Huge pages for the heap, and also for native memory | Nothing: geometric means of 9.41 and 9.16 s, against 9.25. These were only options of a run |

The same command on an otherwise idle machine, whose speed still varied by 15%. Seconds, as ours and Comet's; the Parquet encoder also became faster in between.

| Query | Before; two runs | Series C | Series D, with a further tuned Comet | C with every string compressed, as on a network |
|---|---|---|---|---|
| 64 partitions | 6.1 to 6.8, 14.6 to 15.5 | 4.9, 14.1 | 5.0, 11.5 | |
| 365 partitions | 8.4, 13.7 to 14.2 | 5.7, 15.2 | 5.5, 13.6 | 6.1, 15.1 |
| 2,526 partitions | 11.1 to 11.2, 26.9 to 28.7 | 6.8, out of memory | 7.9, 22.7 | |
| Sorted | 9.3 to 10.8, 15.3 to 16.1 | 6.0, 11.7 | 6.1, out of memory | 7.2, 13.4 |

Alone in new processes, the 2,526 partitions took 8.9 to 9.1 s, against 22.8 and 25.8 before Comet ran out of memory. The sorted write alone gave 2.15x in two runs before series C, and 1.72x (7.2 against 12.3 s) after series D.

So the sorted write misses 2x in three series of four, and no write reaches 3x. The sorted write's profile is flat again: zstd 18%, DuckDB 11%, the kernel 8%, and no Java method above 3%. A quarter of its last
stage is idle, since it has two rounds; more would make its files smaller than Comet's. Above about 512 ranges of 150,000 such rows, ranges exceed the
heap's share and DuckDB sorts them, so a job of terabytes gains only the other changes.

The first heap sort made the job slower: its ranges were just too large, so every pass was sorted twice. Ranges are now smaller, and a batch remembers a refusal.

## Readers

CPU ms to read one customer from four days of events that pyarrow wrote; the best of five on one thread of a loaded machine:

| Files | pyarrow 25 | Polars 1.44 | DuckDB 1.5 |
|---|---|---|---|
| Unsorted | 1,603 | 365 | 496 |
| With a page index; with a Bloom filter | 1,732; 1,922 | 379; 436 | 507; 763 |
| Sorted by customer | 1,531 | 64 | 143 |
| With a page index; with a Bloom filter | 1,965; 1,567 | 52; 62 | 166; 173 |

Neither helps, so neither is written. Sorting alone did not help pyarrow, on which pyiceberg builds, because a
day is about one row group. Sorted tables therefore get row groups of 262,144 rows. pyiceberg then read one customer's month in 0.40 to
0.52 s, against 0.9 to 2.5 s from the table that Spark and Iceberg wrote with the same partitioning and order (four alternating runs, loaded).

Trino 434 on eight days that pyarrow wrote; medians of 15 alternating queries, loaded, in ms:

| Files | Plain | With a page index | With a Bloom filter |
|---|---|---|---|
| Unsorted | 996 | 954 | 931 |
| Sorted by customer | 225 | 209 | 312 |

Single queries vary by 30%, so neither helps there: nearly every customer is in every unsorted row group. Trino's Iceberg connector got page skipping
[only in 2026](https://github.com/trinodb/trino/pull/30971). No such release was measured, and it may change this decision.

On our sorted table, pages of 14,336 rows in place of 57,344 took Trino from 799 to 603 ms, beside 870 for Spark's table, so sorted tables have them. Row groups of 131,072
rows then gave 656 ms, and took pyiceberg from 808 to 556, beside 3,986. They were not adopted, since Trino is the reader without a margin.

## Wrong guesses

- `create_sort_key` does not always return a BLOB. A key of up to 8 bytes is a BIGINT.
- A relation's order is not the query's final `ORDER BY`. That of a subquery survived a join, and added a sort of the whole result.
- Writing few partitions or one sort range in each pass was expected to save 10% to 25%. It took 2,526 partitions from 9.5 to 8.6 s,
  and the other three layouts were 7% to 13% slower, in runs that did not alternate. It stays because it bounds the open files.
