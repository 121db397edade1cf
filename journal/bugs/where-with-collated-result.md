# `--where` accepted rows that matched only under a collation

- **Found by:** an independent tester (a model), on the core.
- **Symptom:** With a `COLLATE nocase` result column, `--where "currency = 'EUR'"` published `eur`. No run replaced that row, so each added a copy.
- **Cause:** The check of the result's rows cast each column to the table's type, and DuckDB's cast keeps a collation.
- **Fix:** `cast_to_type` removes it, also inside structs and lists.
- **Test:** `CorrectionTest.conditionIgnoresCollationOfResult`. Without the fix, all three jobs committed.
