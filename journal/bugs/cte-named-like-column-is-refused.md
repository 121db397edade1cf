# A sorted CTE with the name of a column is refused

**Partly fixed.** **Found by** an independent tester (a model) of the query fixes. Commit 3ea0a863 caused it.

**Symptom.** `query` and checks refused `WITH revenue AS (... ORDER BY total DESC) FROM revenue WHERE total > (SELECT avg(revenue) FROM t) LIMIT 2`.

**Cause.** `OrderKeyExporter` takes each use of the table's name for its whole row, which would show the added sort keys.

**Fix.** It ignores the names in an uncorrelated subquery, which cannot read that row, and those that a subquery's own `FROM` clause defines. The binder decides both.

**Test.** Two cases of `AggregateOrderTest.optimizersKeepTheSelectedRows`.

**Still open.** Such a column of a `FROM` clause that is itself correlated (`known-issues/cte_named_like_column_is_refused.py`), and such an alias in `ORDER BY`.
No fix was tried. The workaround is another name for the CTE.
