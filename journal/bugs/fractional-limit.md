# A local query truncated LIMIT 10.6

- **Found by:** An independent tester (a model), working on earlier leads.
- **Symptom:** `query` returned 10 rows for 11, if the files that it read first had exactly 10.
- **Cause:** `LocalQuery` truncated the literal, which DuckDB rounds, and stopped reading early.
- **Fix:** Only an integer literal ends the reading early.
- **Test:** `GuardRewritesTest.localQueryRoundsAFractionalLimit`.
