# HAVING on a sum above an outer join lost every row

- **Found by:** An independent tester (a model), working on the core.
- **Symptom:** With a filter on the optional side that its Parquet statistics exclude, a job published 0 of 50 rows, and a check
  passed.
- **Cause:** `statistics_propagation` bounds the join at 0 rows, and so the sum at 0.
- **Fix:** That optimizer is not in `Optimizers.ALLOWED`.
- **Test:** `OptimizerDefectsTest.sumAboveAnOuterJoinWithAnEmptySideKeepsItsGroups`.
