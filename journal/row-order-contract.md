# Row order as a contract

## Problem

`IN` and `EXISTS` run as joins, so `first()` above such a filter returned a later row. In correlated subqueries, three classes of about
970 lines derived sort keys from the syntax, and each new spelling (a CTE, a union, `COLUMNS`, a whole row) needed another case.
Jobs and local queries had separate implementations.

## Options

| Option | Result |
|---|---|
| Rewrite the syntax: `row_number() OVER ()` below the filter, and a sort above it | Not built. The window needs one batch, and an added column must be hidden from stars and whole rows, which is what made the old guards grow |
| Sort each batch after a broadcast join | Not built. It cannot help a partitioned join |
| Ordinals on the planner's operators | Chosen |

## Decision

`RowOrderRestorer` adds a `HUGEINT` of batch index, pass index and row number below the lowest join between an order and its reader.
`LIMIT` becomes top-N, `DISTINCT ON` gets an `ORDER BY`, and `first`, `last` and `any_value` become `arg_min` and `arg_max`, so all of
them still reduce in each batch. The split ids of a deduplication were not reused, because they fix a scan's batches, and rows that come
from an exchange have none.

A local query or a rerun passes through the same operators only if `RowOrderAnalysis` finds an order at risk in its bound plan. For those
queries a rerun shares the translation with the job, though not the stages. If DuckDB cannot print such a plan, the query is refused.

A correlated subquery is recognized by its scan of the outer values in the bound plan, and is refused if it reads an order. One rule
proves an order: an aggregate over the elements of the outer row. `verify --rerun` uses the same analysis to name undetermined operators.

## Cost

Two calls of `first` in 100,000 groups, over 20 million rows under an `IN` filter, ran on 4 slots of a shared machine. Alternating runs
took 2.1, 2.3, 2.4 and 2.6 s with release 0.3.0, which does not keep that order, and 2.5, 2.8, 2.9 and 3.2 s with ordinals.

## Wrong guesses

- A lateral table function was assumed to stream its elements in order. It runs as a hash join, which reversed them. A sequence now
  numbers the elements inside the lateral subquery.
- DuckDB's own calls of `first` were assumed to be those without a text location. No bound aggregate has one, so every `first` was
  exempt. They are now recognized by their position in the aggregate.
- A join inside an opaque query, as under `ROLLUP` or a `LIMIT` in percent, was invisible to the restorer. The translator now moves
  such joins and the query's CTEs out of it.
- A `string_agg` test failed on one processor only. The aggregate fitted in 100 MB. The worker parsed the stage's SQL again to guard it,
  and a folded constant of 15 MB needed 128 MB for that. With more processors, the retry had the memory of idle slots. The guard now
  runs during planning.
- Every window without keys was assumed to keep the order. A job runs `count(*) OVER ()` as an aggregate and a join, so `verify --rerun`
  reported a mismatch for a correct table with a `LIMIT` above one. Only a window that reads the order now passes it on.
- Every `sum` of `DOUBLE` values in the bound plan was assumed to round. An exact sum of quotients has two that do not matter: one adds
  only infinities and NaN, and the other is a column that nothing reads. A real mismatch of an invoice total was therefore reported as
  not determined. The calls now come from a plan without unread columns, and the sum of infinities is exempt.
