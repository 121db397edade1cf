# A filter on a key of DISTINCT ON ran after the select list

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](bug-filter-below-distinct-on.md) caused it.

**Symptoms.** `FROM (SELECT DISTINCT ON (kind) kind, val::INT FROM t) WHERE kind = 'size'` failed on the cast of an excluded row.
Locally, `ORDER BY t.k` of a union did not bind if a branch had `DISTINCT ON`.

**Causes.** `OFFSET 0` stops every filter. The wrapper of the branch hid its expressions.

**Fix.** `DistinctKeyFilters` copies the direct reader's comparisons of key columns with constants into the `WHERE`. The union sorts by positions.

**Still open.** Other filters on keys stay above: a function of a key, a filter through a join, or one of a CTE with several references (`known-issues/distinct_on_casts_filtered_rows.py`).
A function can distinguish keys that are equal, as under a collation. `OFFSET 0` stays, because wrong rows are worse than this error.

**Test.** `AggregateOrderTest.distinctOnKeepsKeyFiltersAndNames`.
