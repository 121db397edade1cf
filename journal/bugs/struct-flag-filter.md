# A filter on the BOOLEAN field of a struct kept NULLs

- **Found by:** An independent tester (a model), working on the engine.
- **Symptom:** `WHERE status.is_void` published 1,000 rows for 100, if the field was only true or NULL in the one file of a batch.
- **Cause:** `statistics_propagation` replaces that filter by `status IS NOT NULL`.
- **Fix:** That optimizer is not in `Optimizers.ALLOWED`.
- **Test:** `OptimizerDefectsTest.filterOnStructFlagRemovesNulls`.
- **Cost:** DuckDB no longer chooses perfect hash tables or narrower sums from the bounds of a file.
