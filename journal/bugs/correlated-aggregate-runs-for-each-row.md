# A correlated aggregate of sorted rows runs for each outer row

**Partly fixed.** **Found by** an independent tester (a model) of the query fixes. [An earlier fix](last-returns-first-tie.md) caused it.

**Symptom.** In `query`, `(SELECT list(id) FROM (SELECT id FROM t i WHERE i.k = o.k ORDER BY id DESC LIMIT 3))` took over 20 s for 50,000 rows and 10 keys. 0.2.0 took 1 s.

**Cause.** `AggregateOrderGuard` breaks ties by `nextval()`. DuckDB apparently does not deduplicate the outer keys of a volatile subquery.

**Fix.** The only such call directly over a sorted subquery gets no sequence: SQL leaves its ties open, and no other call must agree with it.
Other calls directly over `ORDER BY ... LIMIT` share a `row_number()`, which is not volatile.

**Tests.** `AggregateOrderTest.singleCallOverSortedSubqueryUsesNoSequence` and `callsOverSortWithLimitAlignWithoutSequence`.

**Still open.** The sequence stays for several calls or a filter above a sort without `LIMIT`, for `COLUMNS`, a CTE, a union and an `unnest` of several rows:
`known-issues/correlated_aggregate_runs_for_each_row.py`. There a window would store all rows, and reorder those that tie. The workaround is an `ORDER BY` in each call.
