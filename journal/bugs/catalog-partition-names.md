# Two partition fields of a catalog table had one name

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** After overwrites with `bucket(4, k)` and `bucket(8, k)`, Spark's merge-on-read changes and metadata tables failed with "multiple fields for name". An append that added the column `d_day` to a table with `day(d)` failed at its commit, as if a retry could help.
- **Cause:** `MetadataEditor` renames the colliding field of an earlier spec, and the REST protocol has no such update. An overwrite that changed the type of an identity partition's column caused the same collision.
- **Fix:** In a catalog, `PartitionSpecAssigner` keeps the names of existing specs and gives the new field a free name. The colliding column is refused during planning, since Iceberg's own catalog refuses that schema. A job that an earlier release planned keeps its names.
- **Test:** `partitionFieldsOfAllSpecsHaveDistinctNames`, `replacedIdentityColumnGetsDistinctPartitionName` and `refusesColumnWithNameOfPartitionField` in `CatalogSchemaTest`.
