# `CREATE OR REPLACE TABLE AS` removed `NOT NULL`

- **Found by:** an independent tester (a model).
- **Symptom:** The column kept its comment, but then accepted NULL.
- **Cause:** Every column of a query is nullable, and an overwrite takes the output's columns.
- **Fix:** A top-level column that keeps its name, in any letter case, stays required, and the writer refuses a NULL. A column list still states the constraint itself.
  A refresh compares the completed definition, or it would always run in full.
- **Follow-up:** The first fix compared the names exactly, so `SELECT 1 AS ID` still removed the constraint of `id`.
- **Scope:** `run --mode overwrite` still makes columns nullable, as release 0.4.0 documents.
- **Tests:** `TableConstraintTest`.
