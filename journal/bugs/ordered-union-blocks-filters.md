# A local UNION ALL cast rows that its WHERE excluded

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](local-query-ignores-union-order.md) caused it.

**Symptoms.** With a `LIMIT`, `query` failed on a cast of an excluded row. `ORDER BY upper(s)` after nested unions did not bind, and an unnamed subquery had another name.

**Cause.** `InputOrderGuard` put a window directly around every inner union, and no filter passes a window.

**Fix.** The window is now below the operator that reads the order, and above its `WHERE`. A `LIMIT` needs none.

**Still open.** Without a window inside, a materialized CTE lost the order of its branches. So a CTE that may be materialized keeps one, and its cast can still fail:
`known-issues/ordered_union_cte_casts_filtered_rows.py`.

**Tests.** `AggregateOrderTest.orderedUnionKeepsItsFiltersAndNames`, which failed on the cast, and `optimizersKeepTheSelectedRows`.
