# A correlated unnest of several rows followed their hashes

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](order-in-correlated-subquery.md) caused it.

**Symptom.** Two rows with [0, 3, 9] gave [0, 0, 3, 3, 9, 9]. The elements of rows that tied in a sort alternated too.

**Cause.** The key before the element's index was the list's hash, or the sort key. Neither identifies a row.

**Fix.** `row_number() OVER ()` precedes the index. DuckDB partitions that window, and then keeps no order, so an undivided query uses a sequence for it.
A divided job keeps each list together, but still [ignores the order of an unsorted input](order-in-correlated-subquery.md).

**Tests.** `CorrelatedOrderTest.localQueryUnnestsRowsInInputOrder`, and the cases with `stops[2:]`.
