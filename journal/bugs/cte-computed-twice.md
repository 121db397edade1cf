# A CTE with several references was computed for each

- **Found by:** An independent tester (a model), working on the planner, and another working on the engine.
- **Symptom:** Under any `LIMIT`, two references to a CTE saw different samples or `DOUBLE` sums: 18 to 57 of 200 regions were
  published.
- **Cause:** `cte_inlining` copies a CTE below a `LIMIT`, or one that only reads another CTE, unless it calls a volatile function. It
  also copies the CTEs that DuckDB generates for correlated subqueries.
- **Fix:** `CteInliningGuard` compares the physical plans with and without that optimizer, in the planner, in batches and in local
  queries, and turns it off if it adds a sample, `LIMIT`, aggregate, window or `ASOF` join. It cannot be off always: every CTE would be
  materialized, a `LIMIT` would not end a recursive one, and DuckDB would not export a recursive plan.
- **Test:** `OptimizerDefectsTest.sampleInCteIsDrawnOnce`.
- **Cost:** One or two `EXPLAIN` calls for each query and engine.
