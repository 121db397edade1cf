# A rerun reported a mismatch after another engine renamed a column

- **Found by:** an independent tester (a model).
- **Symptom:** `verify --rerun` of an intact version exited 6.
- **Cause:** The current snapshot was read with the table's present schema, and the query has the names that it published.
- **Fix:** A job's result is read with its snapshot's schema. It has no cost.
- **Test:** `CatalogFormatVersion1Test.rerunMatchesAfterAnotherEngineRenamesColumn`.
