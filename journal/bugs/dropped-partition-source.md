# A correction restored deleted rows

- **Found by:** an independent tester (a model), on corrections and catalog tables.
- **Symptom:** After a partition field and its column were dropped, a delete brought back rows that Spark had deleted.
- **Cause:** Iceberg gives such a field the type `unknown`, so the rewritten manifest had NULL partition values, and delete files no longer
  applied.
- **Fix:** `EarlierSpecs` binds the spec to the last type of each dropped column, for data and delete manifests. If no schema has it, the
  commit is refused.
- **Test:** `CatalogInheritanceTest.rewrittenManifestKeepsPartitionValuesOfDroppedColumn`.
