# Four guards missed other forms of their defects

- **Found by:** An independent tester (a model), working on the planner.
- **Symptom:** `arg_min_nulls_last` as a window function let a NULL key win. `GROUP BY 1, alias` with `QUALIFY` lost rows. `COLUMNS`
  with a lambda in `WHERE` dropped the key of a `FULL JOIN`. `DISTINCT * REPLACE (unnest(...))` compared too few columns.
- **Cause:** Each guard looked at one clause, or at one kind of node.
- **Fix:** They look at window calls, at every clause that can read the key, and at the whole select list.
- **Test:** `GuardRewritesTest`, `GuardRefusalsTest`.
