# A constant quotient kept its value in the total rows of `ROLLUP`

- **Found by:** an independent tester (a model).
- **Symptom:** With `19 / 100 AS tax_rate` as a key of `ROLLUP`, `WHERE tax_rate > 0` kept the totals, in which the column is NULL.
- **Cause:** `QuotientAnalyzer.readGroupKey` added no fraction key for a key that reads no column.
- **Fix:** The exception is deleted.
- **Test:** `exact_arithmetic.sql`.
