# A correlated comparison with ANY or ALL used another order

- **Found by:** an independent checker (a model), while trying a change to the guard of such comparisons.
- **Symptom:** `'a' COLLATE en < ANY (SELECT word FROM t u WHERE u.id <= t.id)` was false although a `word` was `'B'`. `EXISTS` with the same comparison was true.
- **Cause:** DuckDB takes the maximum of the sort keys, and then collates that key again. The guard recognized the plan by its three aggregates, but a correlation appends a fourth.
- **Fix:** The guard looks at the first three aggregates, however many follow.
- **Test:** `RareDefectsTest.refusesDefect`.
