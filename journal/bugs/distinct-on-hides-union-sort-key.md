# DISTINCT ON hid the sort key of a union

**Found by** an independent tester (a model) of the query fixes.

**Symptom.** In a local query, `ORDER BY t.id` of a union did not bind if a branch had `DISTINCT ON`.

**Cause.** `AggregateOrderGuard` wraps that branch, which hides its expressions.

**Fix.** `InputOrderGuard` first replaces each key by the position that gives the same bound plan.
[An earlier attempt](distinct-on-blocks-key-filter.md) took the position in the branch, which is wrong for `UNION ALL BY NAME`.

**Test.** `AggregateOrderTest.unionByNameSortsByItsKey`.
