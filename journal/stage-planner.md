# Planning a query as a graph of stages

## Problem

The planner could only prove that the user's unchanged SQL may run in each batch. `SELECT count(*)` was refused above 8 GB, and
20 of 22 TPC-H queries ran on one thread. It was also wrong: every batch evaluated subqueries over small inputs again, and
resolved their ties differently. 187 of 200 lanes had several rates in one version.

## Decision

DuckDB prints its bound, decorrelated and join-ordered plan with `EXPLAIN (SQL)`, over stubs with the inputs' row counts and
bounds. That text is parsed into 13 operators with opaque expressions, and each column gets one name for the whole query.

| Question | Chosen | Rejected |
|---|---|---|
| Adaptive joins | A static graph in which a probe stage can be inlined into its consumer once the build side is measured | Planning the rest again after each stage. It needs DuckDB in the coordinator and dependencies that change, which the rule for restarting stages would have to follow |
| Partitioning | Each column records the source columns that it copies. The rows are partitioned by it if those sources are divided by them | A partitioning property on operators. Hash keys, key ranges, directories and buckets would each need their own rules for joins and unions |
| Order | A relation carries its sort keys, and only an operator that needs the order sorts | A sort operator, which an exchange silently undoes |
| `sum`, `count`, `min`, `max`, `arg_max`, `first`, `last` | Plain SQL in both phases | Exported states. A single row has no cheap state, so a batch could not skip a partial aggregate that removes nothing |
| Correlated subqueries over small inputs | Inside each batch, with ties broken by value | Always the decorrelated plan: it exchanges the distinct correlated values, which for `valid_from <= event_time` are all rows |
| ASOF join with a broadcast | An earlier stage keeps one of the tied right rows | Sorting ties in each batch, which DuckDB's operator does not offer |

## What the differential tests found

- `combine_aggr` merges the states of `last()` like those of `first()`: 999 in place of 2,999, without an error.
- DuckDB's optimizer rewrites `avg` of decimals as a division, whose last digit differs from the aggregate's own. TPC-H 1 then
  depended on whether the plan had one phase or two. Batches now run without that rewrite.
- With three files, key ranges accepted an unordered column: one batch held every row, which was within "four times the usual
  size". The limit is now twice the usual size when each slot has few batches.
- `json_deserialize_sql` of DuckDB 2.0.1 stops at 256 levels, which a sum of 80 terms reaches. Deeper expressions are printed in parts.
- An `IN` list of 100,000 integers exhausted a 1 GB heap after 19 s, because the exported plan wraps each literal in a cast.
  Lists above 1,000 literals become a subquery over one JSON text. `string_split` does not work for this: it is folded into a list constant.
- With DuckDB 2.0.1, all 99 TPC-DS queries at scale 1 equalled one DuckDB, with every join partitioned and with defaults;
  query 39 differs in the last digits of a standard deviation. The largest graph had 71 and 40 stages.

## The size of key ranges

Sizing ranges by the bytes read gave TPC-H 18 and 21 at scale 10 one batch for each of 8 slots. They took 4.1 and 5.8 s, against
2.5 and 2.8 s with 43 and 50 batches (single runs): hash tables of 20 million rows miss the caches. Query 3 went the other way,
from 1.5 to 1.2 s, because each batch builds its broadcast again. Ranges now hold about 4 million rows, and a broadcast is charged for each of them.
