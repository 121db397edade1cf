# Hot keys

**Problem.** With 30% of the rows in one key, one batch computed that key in windows, deduplications, quantiles, the optional side of an outer join, full joins,
and a join below a group by its key. On 8 slots a running sum took 13.0 s instead of 7.7 s, and a deduplication 19.1 s instead of 7.3 s. At 40 TB
that batch has terabytes. A deduplication had a salt, but only if the stage had eight batches for each slot, which large clusters never reach.

## Where to decide

| Option | Outcome |
|---|---|
| Sample the input first, and salt the frequent keys | Not built. Uniform data pays a scan and a barrier, and the output of a join cannot be sampled without running it |
| Always reduce before the exchange, and measure the reduction | Not built. It serves only deduplications, and a job of one round sorts all its rows once more. It also leaks: the rows of one unreduced round still meet in one batch |
| Give each operator a branch for hot keys | Not built. The next operator could no longer use the partitioning, so uniform data would need another exchange |
| Give each stage a second plan, which measured partition sizes select | Chosen |

A stage that reads partitions is right for any set of key hashes. So it can omit the oversized partitions, if any other right plan computes the same operators
over those. That one rule covers every chain of operators. The second plan reads the hot partitions divided by their producers, which needs no new exchange format.
One stage record holds the selection, and all other stages copy it from there, so they agree whichever process decides them.

The union of both plans is a stage without batches, whose SQL the consumer's record takes over. A union in the consumer's own SQL would have changed its reproducibility,
its heap join and the analysis of the file layout for uniform data too. Code that changes a consumer's SQL must change both, with `HotKeyVariants.mapSql`. The consumer's role has the hash
of its SQL, so a change of only one fails the job, whether or not a key is hot.

## Joins

An inner join can divide either side. An outer join cannot divide its optional side, since no batch knows that a row has no match elsewhere. Row ids for the
preserved side would need one more stage to fix them. Instead an anti join removes the values that matched, which are few: the keys, and the columns of other conditions.
A salt for NULL keys was rejected, because every full join would compare one more key.

## Windows

Ranks and running aggregates merge the totals of other ranges. `lag` and bounded frames get copies of the border rows. The former rewrite kept ties in one range,
so an order by a date had at most one batch for each day. Now a value that several bounds share gets ranges of its own, and a random number divides its rows.
A second random number breaks ties within a range wherever two batches must agree on an order. One number for both would be too coarse: among 10 billion peers, a row shares
its 53 bits with another with a probability of one in a million, and there are up to 250,000 borders. With two, that is the probability for all borders together, for each row that a frame reaches.

The stage that selects the border rows joins each row to the limits of its range. DuckDB built that join's hash table of the rows, which share a few keys. Fixing the build side
cut the join of 1 million rows from 680 ms to 138 ms on one thread.

A `RANGE` offset needs all rows within a distance. With even ranges, a frame of a quarter of the data would copy each row to a quarter of all ranges. So the bounds are
thinned to the frame's width, which limits the copies and also the parallelism. Totals for the ranges that lie wholly within every frame would lift that limit for
`sum`, `count`, `min` and `max`; that is not built.

| Finding a row's range, 3 million rows on one thread | Time for each row |
|---|---|
| An `ASOF` join with 200 bounds, as before | 1,940 ns |
| The window itself, for comparison | 300 ns |

So a scalar function searches the bounds. The driver gives such a function no `BLOB` vectors, so the keys are in hex. With 200 bounds it took 200 ns a row
over a list of byte arrays, and 120 ns over one array of words, both with the key's encoding. At first the bounds were an argument of every call. With 200,000 bounds,
the number for terabytes, that cost 880 ns a row, because DuckDB copies a constant string for each chunk. A second function now loads them once for each query. A search of that many bounds
for random keys still took 1,280 ns a row on a loaded machine, presumably in cache misses.

`avg` as `sum / count` can differ from DuckDB's in the last digit, since DuckDB divides in extended precision. The plan builds DuckDB's aggregate state and finalizes it.
A quantile of a type other than a number is interpolated by DuckDB too, in a short list with the same weights.

## Measurement

These jobs read 40 million rows (1.1 GB) with 8 million keys, or with 30% of the rows in one key. They ran with `stagewrite run` and default options, on two workers of 12 slots
that shared 10 cores of a heavily loaded machine, three times in alternation. The CPU times are medians, and every result had DuckDB's checksum.

| Query | Uniform keys, s | Hot key, s | Workers' CPU, uniform; hot, s |
|---|---|---|---|
| Deduplication | 7.1, 4.8, 4.3 | 6.3, 5.0, 4.2 | 29; 28 |
| Left join, hot on its optional side | 6.9, 5.0, 4.8 | 5.3, 5.1, 4.3 | 30; 26 |
| Full join, NULL keys | 6.3, 5.4, 4.6 | 5.7, 5.5, 3.8 | 28; 26 |
| Join, then a group by its key | 6.1, 4.6, 3.7 | 5.8, 4.7, 3.7 | 28; 26 |
| Running sum | 6.2, 10.8, 5.0 | 8.2, 13.2, 6.5 | 34; 42 |
| `lag` | 6.0, 8.3, 5.4 | 10.4, 10.7, 6.4 | 32; 46 |
| `median` | 3.5, 3.4, 2.5 | 7.2, 5.4, 3.8 | 14; 24 |

The aim was at most 25% more time than with uniform keys. Joins and deduplications meet it. A running sum took 22% to 32% more,
`lag` 19% to 73%, and `median` 52% to 106%. The stage that assigns the ranges is the largest added cost. A quantile also sorts every range, although only one has its
values: counting the rows of each range first would save that sort and the exchange. In no large stage did the slowest batch read more than 1.3 times the mean.

At first the stage that computes the ranges of a window without keys got a second plan too. A few partitions with several ranges selected it, and added five stages for no gain.

**Test.** `HotKeyTest`; `stagewrite.hot-key-rounds` adds random windows.
