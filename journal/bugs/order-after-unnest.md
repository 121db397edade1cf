# The elements of `unnest` above a sorted subquery were shuffled

**Found by** an independent tester (a model) of the planner.

**Symptom.** `row_number() OVER ()` above `SELECT unnest(l) FROM (... ORDER BY unique_key)` misnumbered 131,265 of 160,000 rows.

**Cause.** A subquery's order is applied only at the operator that reads it. By then the elements of a list tie, and DuckDB's sort is not stable.

**Fix.** After an `unnest` (and so after `UNPIVOT`), the row's number in its batch becomes the last sort key. The elements of one list are
adjacent rows of one batch, so the query stays divided.

**Test.** `InputOrderTest.sortedSubqueryKeepsItsOrder`.
