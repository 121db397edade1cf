# An aggregate saw the branches of UNION ALL in another order

**Found by** an independent tester (a model) of the planner.

**Symptom.** `last(source) ... FROM (base UNION ALL changes UNION ALL corrections) GROUP BY id` chose no correction if one batch read all three.

**Cause.** The planner kept the order of branches only between batches. Within one, each branch is a pipeline with its own partial hash table.

**Fix.** A union whose order is read is numbered with `row_number() OVER ()` and sorted by that number, in each batch.
`InputOrderGuard` does the same for a query that runs undivided.

**Failed first.** The window alone makes DuckDB run the branches in order, and passed the tester's case. The aggregate still merged
the partial tables in another order: `[1, ..., 49, 0]` for a constant row before a sorted branch.

**Cost.** One sort in each batch of such a union, whose stage is restarted, not recomputed in part, after its exchange data is lost.

**Tests.** `InputOrderTest.aggregateSeesTheBranchesOfAUnionInOrder` and `undividedQuerySeesTheBranchesOfAUnionInOrder`.
