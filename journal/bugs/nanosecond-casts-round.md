# Casts of nanosecond times and nested values rounded up

Found by an independent tester (a model), on the fixes of input formats. `TIME_NS::TIME`, `::TIMESTAMP[]` and `::STRUCT(a DATE)` moved the last 500 ns
of an hour or a year into the next.

`NanosecondGuard` knew only scalar timestamps. `TruncatingCasts` compares the bound source and target types of each explicit cast at every depth,
and truncates the members that lose their nanoseconds. In a lambda, DuckDB gives a cast the location of its operand, which the first attempt missed.
Test: `NanosecondTest.truncatesCastsOfTimesAndNestedValues`.
