# A filter by a subquery changed the row order

- **Found by:** an independent tester (a model) of the fixes of row order.
- **Symptom:** Over 400,000 rows, `first(id)` under `EXISTS` in a job, or under `IN (subquery)` in a local query, was wrong in 47 of 50 groups.
- **Cause:** DuckDB builds the semi-join's hash table on the filtered rows if they are fewer, and emits them in its order.
- **Fix:** `PhysicalSettings` turns `build_side_probe_side` off for a query that has a semi-join or anti-join and may read the order. At first the row limit of `query` counted as such a read, which tripled the time of other semi-joins, as another tester found.
- **Cost:** Every join of such a query builds on the side that the join order gives it, even the larger one.
- **Test:** `CorrelatedOrderTest.filterBySubqueryKeepsInputOrder` failed for `IN` without the fix.
