# A guarded range semi-join took quadratic time

- **Found by:** An independent tester (a model), working on load and stress.
- **Symptom:** A semi-join of 1,000,000 parcels with 200,000 bands and a third predicate did not end in 120 s.
- **Cause:** The guard left DuckDB one inequality, so it filtered half of all pairs.
- **Fix:** `SqlPrinter` numbers the left rows, finds the matching numbers with an inner join, which DuckDB runs as a range join, and
  filters by them. A local query or an undivided job with such a join is still quadratic.
- **Test:** `RangeJoinTest.stageFindsTheMatchesWithAnInnerJoin`.
- **Cost:** The left rows of the batch are materialized.
