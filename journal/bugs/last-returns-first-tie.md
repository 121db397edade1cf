# last() returned the first of the rows that tie

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](order-in-correlated-subquery.md) caused it.

**Symptom.** In a correlated subquery over eight rows with equal sort keys, `first(id)` equalled `last(id)`.

**Cause.** DuckDB turns `last(x ORDER BY key)` into `arg_max`, which keeps the first of equal keys.

**Fix.** A correlated `last` takes the last element of the sorted list. In an undivided query, a sequence breaks the ties of the calls with exported keys, except [a single call over a sort](correlated-aggregate-runs-for-each-row.md).
**Cost:** that list holds the subquery's values in memory.

**Tests.** Cases of `CorrelatedOrderTest.subqueryFollowsTheOrderOfItsRows` and `AggregateOrderTest.optimizersKeepTheSelectedRows`.
