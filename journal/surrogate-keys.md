# Grouping by the columns of a dimension

## Problem

`monthly_statements` groups 12.9 million events by a customer's id, name and currency and by month, and counts distinct shipments. It took twice the CPU time of
`carrier_on_time_rate`, which exchanges twice the rows. Two causes showed in its stages:

- Every row's two strings were copied by the join, hashed, exchanged, and compared in two aggregates.
- The consumers ran in one pass over 1.6 million groups. The exchange was hashed by the shipment too, so each further pass would have returned nearly every customer again.

## Decisions

Median seconds (range) and CPU seconds of three alternated runs, over 2 GB on 8 cores. The rows are separate series.

| Change | Before | After |
|---|---|---|
| Hash by the group's keys and a bucket of the distinct value, of which there are two for each batch. A group then lies in few partitions, whatever the pass count, and a large one is still spread | 2.49 (2.35 to 2.75); 15.5 | 2.00 (1.93 to 2.10); 12.8 |
| A stage ranks the dimension by its grouped columns. The rank stands in for them until the groups are finished | 2.11 (2.04 to 2.27); 13.3 | 1.45 (1.42 to 1.47); 8.5 |

The second series also has a faster scan, which made `carrier_on_time_rate` 11% faster beside it.

Aggregating the events below the join was not built. A distinct count would need a proof that the dimension's key is unique, and
`sum(charge * (1 - discount))` reads both sides. The rank needs neither.

## Dictionary vectors

DuckDB's `compressed_materialization` narrows an integer key by its statistics, and grouping a dictionary-encoded column was slower with it.
Without it, `top_customers` took 0.56 s (0.52 to 0.62) in place of 0.73 (0.65 to 0.74). TPC-H's geometric mean went from 0.665 to 0.656 s, but query 5 from
0.80 (0.74 to 0.94) to 0.95 (0.82 to 0.95).

## With many slots

The rule asked for 400,000 rows for each slot. From 10 slots on, `monthly_statements` at scale 0.2 therefore lost its surrogate key, and took
8.3 CPU seconds against about 5.6. That is over 300 ns for each row, so 100,000 rows already pay for a stage of 30 ms.
