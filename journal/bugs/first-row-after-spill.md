# any_value and DISTINCT ON chose a later row after a spill

**Found by** a developer, from DuckDB's code, while fixing [the other aggregates](aggregate-order-after-spill.md).

**Symptom.** With long strings in the first rows and short ones in the later rows, all 400,000 groups had a later row's values.

**Cause.** After its first export, a hash aggregate exports all further states in order, unless its arena is empty: strings of up to 12 bytes are inline.
Such last states stay in memory, and are merged before the exported ones. With long strings throughout, nothing shows.

**Fix.** `AggregateOrderGuard` turns a grouped `any_value` into `arg_min` by the row's number, also in the planner's merge phase, and sorts a `DISTINCT ON`
without `ORDER BY` by that number. It leaves one that selects only its keys, or reads a join or an aggregate.

That [needed too much memory](wide-first-row-exceeds-memory.md), and was replaced.

**Not affected.** `lttb`, `variant_group_array` and `variant_group_object` keep every value in the arena, so a state with a value is never left behind.
The first two were right in plain DuckDB on the data that broke `any_value`. The third ran out of memory there, so only its code was read.

**Test.** `AggregateOrderTest.selectsTheFirstRowAfterASpill`. Without the fix, both cases had legs 1 and 2 for leg 0.

**Cost.** In single runs of plain DuckDB on a busy machine, with 2.1 million rows of eight columns and 400 MB: `any_value` of seven columns took 1.8 times as long
in 700,000 groups and 3 times in 100; `DISTINCT ON` 7 and 4 times. A local query or rerun with `any_value` has one thread.
Both now lose [the sign of a `FLOAT` zero](last-loses-sign-of-zero.md).
