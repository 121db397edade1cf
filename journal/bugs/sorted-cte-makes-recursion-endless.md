# A sorted CTE kept LIMIT from ending a recursive CTE

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](sorted-cte-breaks-ties-twice.md) caused it.

**Symptom.** A local query with an unbounded recursive CTE under a `LIMIT`, and two references to a sorted CTE, never ended.

**Cause.** `CteInliningGuard` turns off all inlining if one sort would be copied, so the recursive CTE was materialized.

**Fix.** In a statement with a recursive CTE, `QueryGuards` marks a sorted CTE with several references as `MATERIALIZED`. Nothing is copied, and inlining stays on.

**Test.** `AggregateOrderTest.sortedCteKeepsTheInliningThatEndsARecursion`.
