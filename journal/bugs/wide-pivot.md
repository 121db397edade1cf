# A wide PIVOT ran in one batch, or planned for minutes

- **Found by:** An independent tester (a model), working on ordinary use.
- **Symptom:** With 21 values, one batch wrote the whole table. With 600, planning did not end in 7 minutes.
- **Cause:** Above `pivot_filter_threshold`, DuckDB plans a pivot operator, which the planner cannot divide and whose export takes more
  than quadratic time.
- **Fix:** Every engine raises that threshold, so a `PIVOT` is always an aggregate with filters.
- **Test:** `GuardRewritesTest.widePivotIsPlannedAsAnAggregate`.
- **Cost:** Each row is tested against each value.
