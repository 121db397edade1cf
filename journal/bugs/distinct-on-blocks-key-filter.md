# A filter on a key of DISTINCT ON runs after the select list

**Partly fixed.** **Found by** an independent tester (a model) of the query fixes. [An earlier fix](filter-below-distinct-on.md) caused it.

**Symptoms.** `FROM (SELECT DISTINCT ON (kind) kind, val::INT FROM t) WHERE kind = 'size'` fails on the cast of an excluded row.
A local lookup of one key among 4 million wide rows took 40 s instead of 1 s.

**Cause.** `OFFSET 0` stops every filter.

**Tried and failed** in commit 23473db2. Another independent tester (a model) found these regressions, so both rewrites were removed.

- Copying the only reader's comparisons of keys with constants into the `WHERE`. The copy also removed the rows of a second reader, `query_table('d')`.
  And `val = 12` casts a text key implicitly, so it failed without the term `kind = 'size'`, which stayed above.
- For [a related bug](distinct-on-hides-union-sort-key.md), sorting a union by the key's position in the branch. `UNION ALL BY NAME` has other positions, and sorted by another column.

**Tried and failed** in commit ac5e8435: moving the leading terms of a `WHERE` into the subquery in its own `FROM`, if they compare a key with constants.
A third tester (a model) found two more regressions, so it was removed too.

- `unnest(struct)` is one select item and several columns, so `DISTINCT ON (2)` was taken for another column. Its filter moved, and the job published rows that the subquery does not have.
- DuckDB runs a moved comparison before an `IN (subquery)` of the inner `WHERE`, so its implicit cast failed for excluded rows.

Moving `OFFSET 0` to the reader does not serve local queries, whose guard for aggregates adds its own.
`OFFSET 0` stays, because wrong rows are worse than this error. The workaround is to filter inside the subquery.

**Fix for the simplest form.** `DistinctOnKeyFilters` copies a comparison or `IN` list of a key and literals into the subquery in the reader's own `FROM`. The bound plan must show that the key has no cast,
and the subquery must read one input without `WHERE`, window, `unnest` or subquery. So the copy fails for no row, and has no other term to reorder. The reader keeps its filter.
A CTE, a subquery with its own `WHERE`, `BETWEEN` and a filter further above still prune nothing.

**Tests.** `known-issues/distinct_on_casts_filtered_rows.py` shows the cast for a CTE.
`AggregateOrderTest.distinctOnKeepsKeyFiltersAndNames`, `distinctOnFilterAffectsOnlyItsReader` and `unionByNameSortsByItsKey` have the five regressions, and the first also has the fixed form.
