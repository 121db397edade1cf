# A guard took JSON for text

- **Found by** an independent tester (a model), retesting queries.
- **Symptom:** `TRY_CAST(payload->'created_at' AS TIMESTAMPTZ)` was NULL in every row, so a `delete` on `IS NULL` removed valid rows. No release had this.
- **Cause:** JSON is `VARCHAR` with an alias. The guard for `UTC+05:30` wrapped the operand in `replace()`, which returns text with the JSON quotes.
- **Fix:** that guard skips JSON, whose cast accepts no such zone. The guard for exponents, the other one that tests for `VARCHAR`, already keeps a JSON operand's type.
- **Test:** `GuardScopeTest.keepsCorrectRows` and `roundsExponentsInJson`.
