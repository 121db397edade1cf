# Wide any_value and DISTINCT ON ran out of memory

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](first-row-after-spill.md) caused it.

**Symptom.** 101 columns in 100,000 groups failed in a slot of 500 MB, where 0.2.0 committed. So did `first`.

**Cause.** Each column's state also held the row's number. In plain DuckDB, that query failed with 450 MiB; without the numbers it ran with 400 MiB.

**Fix.** `first`, `any_value` and `DISTINCT ON` keep their own states. As for `string_agg`, one long string in each group makes them spill in order.
The first attempt lost that string, because DuckDB [moves a filter below DISTINCT ON](filter-below-distinct-on.md).

**Tests.** `AggregateOrderTest.selectsWideRowsWithinTheMemoryLimit`, and `selectsTheFirstRowAfterASpill` for the order.
