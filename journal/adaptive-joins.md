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
