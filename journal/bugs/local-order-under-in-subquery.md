# A local query lost a sort below IN (subquery)

**Found by** an independent tester (a model) of the core.

**Symptom.** `FROM (sorted) WHERE id IN (subquery) LIMIT 10` had other rows in `query` and in a local check than in the job.

**Cause.** DuckDB turns the filter into a join, which keeps no order. The planner carries the sort keys through it.

**Fix.** `InputOrderGuard` [exports the sort keys](order-in-correlated-subquery.md) if such a `SELECT` reads the sorted subquery or CTE directly.

**Test.** `AggregateOrderTest.localQueryFollowsASortedSubquery`.
