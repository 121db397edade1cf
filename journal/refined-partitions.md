# Refining a consumer's partitions

## Problem

A batch had at most one pass for each of its partitions. A large exchange gives a batch one or two, so its hash tables held all of its rows and spilled.
More passes would each have read and filtered every row.

## Options

| Option | Result |
|---|---|
| More partitions in the exchange | Every producer and every record pays for them. At 400 TB, 4,096 segments in a merged object made a consumer read 50 MB of records (calculated) |
| Divide the batch's rows once into a scratch file, by further hash bits | Chosen. It costs one more decoding and encoding |

The table has the consumers' compute seconds on one slot of 1 GB, with forced partition counts, on a loaded machine. The input has 20 million rows, and the join's other side 8 million.

| Query | One partition, plain | Refined | 8 partitions, plain | Refined |
|---|---|---|---|---|
| Join | 22.6 and 25.8, with 1.3 GB of spill | 10.0, without | 6.3 and 7.9 | 7.9 and 8.7 |
| Aggregate with `median` | 90.8, with 16 GB of spill | 16.9, without | 10.1 and 9.4 | 9.4 and 8.8 |
| Running sum over narrow rows | 5.1 and 5.2 | 6.5 | 4.9 and 5.1 | 6.7 and 7.0 |

The first guess for the threshold, 2 million rows in a pass, was too low: at 2.5 to 3.5 million, refining gains nothing. It is now 5 million.
It does not depend on the slot's memory, because the pass count decides the order of a batch's output, which a replay on another worker must reproduce.

The aggregate's runs with one partition differed from DuckDB 1.5.1 in both variants, because the query filtered on a median cast to an integer, which
Stagewrite rounds exactly (100.5 gives 101, and there 100). The runs with 8 partitions filter on the key, and they and all others had DuckDB's checksum.
