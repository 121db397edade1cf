# ARRAY(SELECT ... ORDER BY ALL) sorted by another column

**Found by** a developer, while testing correlated subqueries.

**Symptom.** `ARRAY(SELECT price FROM t ORDER BY ALL DESC)` was [30, 10, 20], also in 0.2.0 and without a correlation.

**Cause.** DuckDB's parser copies the sort key into the select list, where `ALL` becomes all columns of the `FROM` clause.

**Fix.** `QueryGuards` removes that item, and sorts by the result's column.

**Test.** A case of `CorrelatedOrderTest.subqueryFollowsTheOrderOfItsRows`, which failed without the fix.
