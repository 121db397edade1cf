# A filter by a subquery changes the row order

- **Found by:** an independent tester (a model) of the fixes of row order. It is open. Another tester took such a filter for a join, after which no order is promised.
- **Symptom:** Over 400,000 rows, `first(id)` under `EXISTS` in a job, or under `IN (subquery)` in a local query, was a later row's in 47 of 50 groups.
- **Cause:** DuckDB builds the semi-join's hash table on the filtered rows if they are fewer, and emits them in its order.
- **Tried and undone:** Turning `build_side_probe_side` off for a query that has a semi-join or anti-join and may read the order. The script passed, but every join of such a query then builds on its right side. A tester's `LEFT JOIN` of 30 million rows needed 4.9 GB in place of 0.2 GB, and a skewed one ran out of memory. A job with a plain `IN` also lost an order that it had kept.
- **Not tried:** Numbering the filtered rows, and sorting by that number after the join. It would also keep the order across an exchange.
- **Test:** `known-issues/subquery_filter_reorders_rows.py` is expected to fail.
