# A guarded range semi-join took quadratic time

- **Found by:** An independent tester (a model), working on load and stress.
- **Symptom:** A semi-join of 1,000,000 parcels with 200,000 bands and a third predicate did not end in 120 s.
- **Cause:** The guard left DuckDB one inequality, so it filtered half of all pairs.
- **Fix:** `SqlPrinter` prints a semi-join as an inner join that keeps each numbered left row once, and an anti-join as a left join;
  DuckDB runs both as range joins. A first attempt materialized the left rows in a CTE, whose estimate of 0 rows selected nested loops.
- **Test:** `RangeJoinTest.stageFindsTheMatchesWithAnotherJoin`.
- **Cost:** Every matching pair is produced, not only the first.
- **Failed attempt for local queries:** The semi-join became a correlated `count(*)`, also with `merge_join_threshold = 0`. DuckDB still
  searched by one inequality: it plans a correlated subquery with materialized CTEs, and seems to use no IEJoin once it has planned one
  (`recursive_cte_tables.empty()` in `plan_comparison_join.cpp`). `EXISTS` gets the same merge join. A rewrite needs numbered left rows and no CTE.
- **Fix for local queries:** `RangeJoinGuard.rewriteSql` gives `query`, local checks and `verify --rerun` the same two forms, as subqueries, for a
  `SEMI JOIN` or `ANTI JOIN` of two tables whose physical plan has the faulty operator. `RangeJoinTest.localQueryFindsTheMatchesWithAnotherJoin`
  timed out without it, at a ninth of its size. An undivided job, a side that is itself a join, and a query with a materialized CTE or a correlated
  subquery can still be quadratic.
- **Failed attempt for a left side that is a join** (4276ff68, removed): The semi-join moved to the one table of that side with which its condition bound alone.
  An independent tester (a model) got 0 rows in place of 667: without its table, a column named `user` or `current_date` binds as a function.
  That a text still binds does not show that it binds to the same columns, so another attempt needs the bound plan.
  `RangeJoinTest.localJoinReadsAColumnThatIsNamedAsAFunction` has the case.
