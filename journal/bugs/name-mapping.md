# A new column was missing from a table's name mapping

- **Found by:** an independent tester (a model), on the clients.
- **Symptom:** Files that Spark imported later had NULL in a column that a job had added.
- **Cause:** A commit changed the schema, but not the properties that name columns.
- **Fix:** `ColumnProperties` extends the mapping, and removes the write properties of dropped columns.
- **Test:** `CatalogInheritanceTest.newSchemaUpdatesNameMappingAndColumnProperties`.
