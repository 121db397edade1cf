# A local PIVOT with last() returned an earlier row after a spill

**Found by** an independent tester (a model) of the query fixes.

**Cause.** `AggregateOrderGuard` looked only at a `SELECT` with `GROUP BY`. A job's exported SQL has no `PIVOT`, but a local query's has.

**Fix.** It also rewrites the calls after `USING`, and keeps the names of their columns. An expression there can have only one aggregate, so `string_agg` gets an
`ORDER BY`, which needs more memory, and `list` stays, because [its states spill in order](first-row-after-spill.md).

**Test.** `AggregateOrderTest.pivotKeepsTheOrderAfterASpill`. Without the fix, `last` was 0 for 1 in all 1.5 million groups.
