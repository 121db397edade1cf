# Other spellings of a range semi-join lost rows and NULLs

- **Found by:** An independent tester (a model), working on the planner.
- **Symptom:** `SEMI JOIN ... ON NOT (a.end <= b.start OR a.start >= b.end) AND ...` published 1,301 of 2,600 rows, and NULL as the
  smallest `BIGINT`. So did a pair of inequalities in each branch of an `OR`, and a `FULL JOIN` that its filter makes an anti-join.
- **Cause:** DuckDB's IEJoin is wrong for a semi-join or anti-join with a residual predicate. The guard matched the text, before DuckDB
  normalizes it.
- **Fix:** The text guard is deleted. `RangeJoinGuard` looks for that operator in the physical plan, planned as for large inputs, and
  the engine then runs nested loops. It does so in batches, local queries and `verify --rerun`.
- **Test:** `RangeJoinTest.keepsTheRightRowsAndNulls`, against rows that the test computes.
- **Cost:** One more `EXPLAIN` for each query and engine. All range joins of an affected statement run nested loops.
