# The query classifier

## Problem

A query that runs for each batch and should not have publishes wrong invoices atomically. The planner
must prove that a division keeps the result, and find the columns and filters that reading may rely on.

## Options

| Source of the proof | Finding |
|---|---|
| The syntax tree | Macros, `*`, aliases and collations are unresolved. It is used only for the sandbox, because binding already runs table functions. |
| The optimized plan | It depends on statistics, which differ between batches. |
| The bound plan over empty tables (chosen) | Names are resolved, and subqueries are joins. |

One walk gives each operator two facts: whether its rows are split or replicated, and which of its columns
equal a column of the split input. Each grouping operator intersects its key with the keys so far. The
first design required exactly one scan of the split input. Tracking keys through joins made that
unnecessary, and admits the common join of rows to their own totals.

## Surprises in DuckDB 2.0

- Correlated subqueries are bound as nested CTEs, in which the outer query appears twice.
  `SET delim_join_as_cte = false`, for the analysis only, restores one join.
- `FROM e, unnest(l)` adds `row_number() OVER ()`, which looks like a global window. It is recognized by
  its position, its alias and its lack of a source location; tests try to forge it.
- `key IN (subquery over the split input)` is NULL if a NULL key exists in another batch. It is safe as a
  plain filter and nowhere else, so the walk marks the column as approximate.
- References in a lambda's body index its parameters, not the operator's input.
- The JSON has bare `Infinity` tokens, and a sum of 400 terms exceeds Jackson's default nesting limit.
  Both refused valid queries until tests covered them.

## Guards

An unknown operator makes the query global, with all columns and no pruning. So does a column reference
that the walk did not visit, which protects against new operator properties after an upgrade.

`SplitEquivalenceTest` runs 80 generated queries by default. A run of 1,200
(`-Dstagewrite.query-count=1200 -Dstagewrite.seed=1000`) matched the unsplit result every time: 275 row-local,
435 key-local and 490 global. That run preceded key ranges and pruning; with them, 400 more (seed 5000) matched.

## Not done

20 of the 22 TPC-H queries are global, most because they aggregate over all rows or by a column of a
small input. Dividing them needs partial aggregation, which would rewrite the query.
