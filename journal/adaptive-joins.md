# Join decisions from measured sizes

## Problem

Estimates from footers cannot tell how many rows a filter keeps, and a wrong broadcast exhausts every slot's memory. So the planner partitions a
doubtful join, and the probe side's stage record decides after the build side has run.

## Decisions

- **A broadcast inlines the probe stage.** Changing only how the join reads would still exchange every probe row, which is the cost to avoid. The probe
  stage gets no batches, and its SQL becomes a CTE of the join. The price is that the two sides no longer run at once.
- **The key filter is in the exchange writer,** which already has each row's key hash. A semi-join in SQL would rebuild a hash table in every batch, and a
  scalar function would cross JNI once more. One Bloom filter serves all slots of a worker. Its false positives depend only on the keys, so the output stays reproducible. The
  alternatives were not built.
- **Each worker decides alone whether a partial aggregate pays.** A stage record would need a barrier after the first batches. The fragment record states the
  choice, so a recovery repeats it.

## Wrong guesses

- The first cost model multiplied the build side by the probe's batch count. TPC-H 10 then inlined a probe of two batches, and six slots waited 1.3 of 2.8 s.
  It now counts at least one hash table for each slot.
- Partitions were weighed by bytes. A hot key's rows compress well, so they are now also weighed by rows.

## Skew

64 million probe rows, 12 million build rows, 8 threads in one process on a loaded machine; the stages' wall seconds in two warm runs, before partitions were weighed by rows:

| Query | Uniform keys | One key has 30% |
|---|---|---|
| Join and aggregate | 2.11, 2.03 | 2.27, 2.11 |
| Join that writes every row | 2.73, 2.53 | 2.80, 2.52 |
| Aggregate by the key | 1.51, 1.43 | 1.62, 1.57 |

The skewed join had nine batches for eight slots. Batches now grow by up to a quarter if that saves a round.

## Later trials

Median seconds (range) of three alternated runs on 8 cores:

| Design | Query | Before | After | Kept |
|---|---|---|---|---|
| The planner prunes a scan by the bounds of the other side's key. A filter on a subquery's marker becomes a semi or anti join for this | `undelivered_shipments` | 0.85 (0.77 to 0.96); 4.6 CPU s | 0.69 (0.55 to 0.70); 2.5 CPU s | Yes |
| A broadcast must beat the exchange of only the rows that a key filter passes | TPC-H 9 | 2.37 (2.31 to 2.43) | 1.86 (1.81 to 1.98) | No |
| | TPC-H 5, 8 and 20 | 1.21, 1.26, 0.77 | 1.35, 1.43, 0.93 | |
| A selective inner join moves below its input's other join | TPC-H 3 and 21 | 0.84, 2.13 | 0.77, 2.05 | No |
| | TPC-H 8 | 1.74 (1.53 to 1.88) | 1.98 (1.67 to 2.07) | |

The second was meant to spare the hash table that every batch builds again, an estimated third to half of the main stages of queries 5 and 8. DuckDB's instances cannot share one.
But the filter is applied after all columns are decoded, and adds a stage. It is the commit "Prefer a key filter to a broadcast that few probe rows match".
The third is "Move a selective join below its input's other join".

A partial aggregate below a partitioned join was not built. In the suites' plans, no such join has a probe side whose batches repeat its key five times or more.
