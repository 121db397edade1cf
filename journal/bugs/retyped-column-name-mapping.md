# A retyped column read NULL in the imported files of earlier versions

- **Found by:** an independent tester (a model), retesting the table fixes.
- **Symptom:** After an overwrite changed a column's type, a tag returned NULL for it in every reader.
- **Cause:** `ColumnProperties` moved the name to the new field id in the name mapping, which serves all snapshots.
- **Fix:** A mapped name keeps its id if the table has a snapshot.
- **Cost:** A mapping has one id for each name, so files that are imported later read NULL in that column until the mapping is edited, as in 0.2.0.
- **Test:** `CatalogInheritanceTest.retypedColumnKeepsNameMappingOfEarlierVersions`.
