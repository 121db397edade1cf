# A grouped first() or last() returned 0.0 for -0.0

**Found by** an independent tester (a model) of the query fixes. It was a regression of [the order of aggregates](aggregate-order-after-spill.md).

**Cause.** The rewrite put the value in a struct, which `arg_max` stores as a sort key. A sort key has one zero and one NaN.

**Fix.** `arg_min_null` and `arg_max_null` take the value itself, and store a `DOUBLE` unchanged.

**Test.** `AggregateOrderTest.keepsTheSignOfZero`. Without the fix, it had 0.0.

**Open.** DuckDB has no such overload for `FLOAT`: `arg_max_null`, `last(x ORDER BY n)` and a sorted `DISTINCT ON` all returned 0.0. A cast to `DOUBLE` and back
needs the argument's type, which the guard does not have when a batch runs. Plain `first` loses the sign inside a list or struct too.
