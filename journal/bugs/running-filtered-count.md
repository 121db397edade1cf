# A running count(*) FILTER took quadratic time

- **Found by:** An independent tester (a model), working on ordinary use.
- **Symptom:** Two million rows in one partition did not end in 90 s.
- **Cause:** DuckDB's window function for `count(*)` tests the filter for each row of each frame.
- **Fix:** `FunctionGuards` makes it `count(CASE WHEN ... THEN 1 END)`.
- **Test:** `GuardRewritesTest.runningFilteredCountTakesLinearTime`.
