# A correlated subquery read the inner column for the outer one

- **Found by:** An independent tester (a model), working on the engine.
- **Symptom:** `(SELECT i.amount - p.amount FROM payments p WHERE p.id = i.id AND p.amount <> i.amount)` was 0.00 in every row, and a
  check written so passed.
- **Cause:** `deliminator` replaces an outer column by the inner one that it is compared with, also for `<>` and `IS DISTINCT FROM`.
- **Fix:** It is off in every engine that computes rows. The planner binds the query with it, and keeps it only if all resulting joins
  compare by equality (`DeliminatorGuard`), where the replacement is right. Turning it off there too was tried: `EXISTS` lost its file
  pruning and read its outer rows twice, and three tests of plan shapes failed. They are unchanged now. In the subquery, join, CTE and
  optimizer tests that changed on the main branch of DuckDB, a run with a time limit of 100 s showed no other wrong row from it.
- **Test:** `OptimizerDefectsTest.correlatedSubqueryReadsTheOuterColumn`.
- **Cost:** A query with a correlated subquery and any join on an inequality also computes the distinct outer keys.
