# A filter on a key of DISTINCT ON runs after the select list

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](filter-below-distinct-on.md) caused it.

**Symptoms.** `FROM (SELECT DISTINCT ON (kind) kind, val::INT FROM t) WHERE kind = 'size'` fails on the cast of an excluded row.
A local lookup of one key among 4 million wide rows took 40 s instead of 1 s.

**Cause.** `OFFSET 0` stops every filter.

**Tried and failed** in commit 23473db2. Another independent tester (a model) found these regressions, so both rewrites were removed.

- Copying the only reader's comparisons of keys with constants into the `WHERE`. The copy also removed the rows of a second reader, `query_table('d')`.
  And `val = 12` casts a text key implicitly, so it failed without the term `kind = 'size'`, which stayed above.
- For [a related bug](distinct-on-hides-union-sort-key.md), sorting a union by the key's position in the branch. `UNION ALL BY NAME` has other positions, and sorted by another column.

**Fix.** `DistinctOnFilters` moves the leading terms of a `WHERE` into the subquery in its own `FROM`, if they compare a key with constants. Such a subquery has no other reader, and no
term passes one that is written before it, so neither regression applies. `OFFSET 0` still stops all other filters: those on a CTE, above a join, or two levels up.
Moving `OFFSET 0` to the reader was tried first. It does not serve local queries, whose guard for aggregates adds its own.

**Tests.** `AggregateOrderTest.distinctOnKeepsKeyFiltersAndNames`, `distinctOnFilterAffectsOnlyItsReader` and `unionByNameSortsByItsKey` have the casts and the three regressions.
