# last() and string_agg() lost the order of their rows

**Found by** an independent tester (a model) of the core. 0.2.0 has it too.

**Symptom.** Once a `GROUP BY` spilled, `last()` published the first row's dates and numbers beside the last row's text, and `string_agg` rotated its
values. A local check, `query` and `verify --rerun` ignored a sorted subquery's order in `first()` and `last()`, so a check passed on bad rows.

**Cause.** DuckDB merges the fixed-size states of `last()` like those of `first()`. It merges the states that are still in memory before the earlier,
exported ones, which affects every state with text or a list. Local queries also merged the states of all cores.

**Fix.** `AggregateOrderGuard` rewrites the SQL that an engine is about to run, so it covers stages, undivided jobs, stored plans and local queries. A
grouped call selects or sorts by `nextval` of a temporary sequence, which needs no column and so works above any `FROM`. A local query with such a
function has one thread.

**Test.** `AggregateOrderTest`. Without the fix, `last` was 0 for 2 after a spill, and a local `first` 16,860 for 999,900.

**Rejected.** `list(x ORDER BY n)` ran out of memory at 120 MB on 2.1 million rows that plain `list` spills, so the values and their numbers are two lists.

**Cost.** On 2.1 million rows in 700,000 groups, in single runs on a busy machine, `last` took 1.5 to 2.4 times as long and `string_agg` 2.8 to 3.8 times. The local query has no parallelism. Other SQL is only searched for their names.

[`any_value` and `DISTINCT ON`](first-row-after-spill.md) and [`PIVOT`](pivot-order-after-spill.md) were fixed later, as were regressions in
[the sign of zero](last-loses-sign-of-zero.md) and in [the memory of `string_agg`](string-agg-memory.md). An independent tester later measured 12 s before and 55 s after for `first` of 11 columns.
