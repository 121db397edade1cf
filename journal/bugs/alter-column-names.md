# ALTER TABLE and earlier specs mishandled column names

- **Found by:** an independent tester (a model).
- **Symptom:** After a rename in a catalog, an imported file read NULL and the column's metrics mode was gone. `DROP COLUMN "address.city"` dropped a struct's field. An upper-case identifier field refused every `ALTER`. A reused name of a dropped partition column failed `DELETE`.
- **Cause:** A rename was treated as a drop, a path was joined with dots, Iceberg looked identifier fields up in lower case, and an earlier spec was bound under its old field name.
- **Fix:** The name mapping gains the new name, and column properties move. A path must match name by name. The update is applied case-sensitively. A colliding partition field is renamed when its spec is bound. None has a cost.
- **Test:** `CatalogNameMappingTest`, `WriteStatementTest.quotedNameWithDotIsNoStructField`, `CatalogSchemaTest.overwritesFilesOfDroppedPartitionColumnWhoseNameIsReused`.
