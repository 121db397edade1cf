# Loads of different days conflicted on a new table

- **Found by:** an independent tester (a model), on plain use.
- **Symptom:** All but the first `--where` job exited 4.
- **Cause:** Without a table, the condition had no filter.
- **Fix:** The filter is derived from the result's schema.
- **Test:** `CorrectionSafetyTest.firstLoadsOfDifferentDaysDoNotConflict`.
