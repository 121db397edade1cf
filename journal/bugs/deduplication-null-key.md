# Deduplication kept the row whose sort key is NULL

- **Found by:** An independent tester (a model), working on the planner.
- **Symptom:** `QUALIFY row_number() OVER (PARTITION BY k ORDER BY t) = 1` kept a row with a NULL `t` in half or all of the groups,
  with several threads or over a `UNION ALL`.
- **Cause:** `top_n_window_elimination` produces `arg_min_nulls_last`, whose states combine wrongly, after the guards have run. Engines
  had a list of forbidden optimizers, which named it only for SQL with two windows.
- **Fix:** Every `Engine` starts with `Optimizers.ALLOWED`, 22 of 47, and nothing enables this one. Optimizers that depend on
  statistics, or that were new and not needed, are off too.
- **Test:** `OptimizerDefectsTest.deduplicationKeepsTheEarliestRowBesideNullKeys`.
- **Cost:** Such a window now sorts its rows.
