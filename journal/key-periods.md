# Ranges of a clustered key as exchange partitions

## Problem

Ids grow with time, so a day's file holds a narrow range of them. Late rows widen it too much for key ranges without an exchange.
A hash then scatters neighbors over all partitions, so blocks are short and their differences large.

## Options

- **Bounds from the statistics** would need to be stored, agreed between sides, and refined for passes and merges. Not built.
- **A hash that is linear in the key,** `(key % period) * (2^64 / period)`, was chosen. Everything that divides a hash range works
  unchanged, a key outside the sampled range wraps around, and a poor period costs only balance. The planner requires that the key is
  clustered, dense and even in the sampled statistics, because ids whose smallest values are the most frequent would fill one partition.

## Results

Alone, with DuckDB's operators. Scale 0.2, 6 slots, medians of three alternating runs.

| Query | Exchanged MB | Written MB | CPU s |
|---|---|---|---|
| `changes_since_yesterday` | 381 to 203 | 4.0 to 3.1 | 11.6 to 11.3 |
| `events_with_shipments` | 707 to 591 | 438 to 344 | 25.8 to 26.0 |
| `carrier_on_time_rate` | 82 to 60 | | 5.9 to 6.2 |
| `shipment_milestones` | 311 to 251 | 75 to 53 | 10.4 to 11.9 |

The guess that ranges help DuckDB's caches was wrong, and its aggregate took twice as long. The likely cause is that a hash partition
receives a few days' keys at a time, whereas a range has all its groups open at once. So only exchanges that feed an
[operator on the heap](heap-join.md) get a period.
