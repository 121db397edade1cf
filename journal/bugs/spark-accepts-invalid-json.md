# Spark stored other text in a JSON column

- **Found by:** the project; it was a known issue.
- **Symptom:** An append from Spark stored `on time` in a column that was declared `JSON`, and a later `->>` failed.
- **Cause:** Only the SQL planner read the declarations. The commit took every job to have validated those of its base.
- **Fix:** The Parquet encoder parses each value of a field that the job's plan declares JSON, at any depth. Other columns pay one branch for each string; the cost for JSON columns was not measured.
- **Options:** Spark's `try_parse_json` would need an expression for each nested path, and limits a value's size. The connector has no DuckDB, so it uses Jackson,
  and refuses the two things that Jackson accepts and DuckDB does not: `+INF` and an unpaired surrogate. It also refuses a few spellings that DuckDB adds to JSON, such as `-NaN`.
- **Test:** `WriteRulesTest.refusesOtherTextInJsonColumn`.
