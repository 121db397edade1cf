# A local query read the branches of UNION ALL in another order

**Found by** an independent tester (a model) of the query fixes.

**Symptom.** `last(balance)` over two branches was right in a job, but not in a local check, `query` or `verify --rerun`. A check passed on bad rows.

**Cause.** Only the planner applied [`InputOrderGuard`](order-of-union-branches.md). One thread does not order the pipelines of the branches.

**Fix.** `LocalQuery` and `QueryRerun` apply it too. **Cost:** one sort of each inner union, if the query reads an order.

**Test.** `AggregateOrderTest.localQueryFollowsTheBranchesOfAUnion`. Without the fix, `last` was 0 for 2.
