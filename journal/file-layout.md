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

Most of the gain from A to B is a slower Comet. The target of 2x is missed for 365 partitions and for the sorted write. The sorted
write's profile is flat: zstd 24%, DuckDB 21%, memory copies 11%, the kernel 7%, range routing 5%, and no other function above 3%.
Every row is decoded and encoded twice.

## Readers

CPU ms to read one customer from four days of events that pyarrow wrote; the best of five on one thread of a loaded machine:

| Files | pyarrow 25 | Polars 1.44 | DuckDB 1.5 |
|---|---|---|---|
| Unsorted | 1,603 | 365 | 496 |
| With a page index; with a Bloom filter | 1,732; 1,922 | 379; 436 | 507; 763 |
| Sorted by customer | 1,531 | 64 | 143 |
| With a page index; with a Bloom filter | 1,965; 1,567 | 52; 62 | 166; 173 |

Neither helps, so neither is written. Trino was not measured. Sorting alone did not help pyarrow, on which pyiceberg builds, because a
day is about one row group. Sorted tables therefore get row groups of 262,144 rows. pyiceberg then read one customer's month in 0.40 to
0.52 s, against 0.9 to 2.5 s from the table that Spark and Iceberg wrote with the same partitioning and order (four alternating runs, loaded).

## Wrong guesses

- `create_sort_key` does not always return a BLOB. A key of up to 8 bytes is a BIGINT.
- A relation's order is not the query's final `ORDER BY`. That of a subquery survived a join, and added a sort of the whole result.
- Writing few partitions or one sort range in each pass was expected to save 10% to 25%. It took 2,526 partitions from 9.5 to 8.6 s,
  and the other three layouts were 7% to 13% slower, in runs that did not alternate. It stays because it bounds the open files.
