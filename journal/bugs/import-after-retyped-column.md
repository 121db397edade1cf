# Files that were imported after a column was retyped read NULL in it

- **Found by:** the project; it was a known issue, and the cost of [an earlier fix](retyped-column-name-mapping.md).
- **Cause:** A name in `schema.name-mapping.default` kept its old field id for good, even if no file depended on it.
- **Fix:** Each commit moves a name from a dropped field to its successor if every data file of every retained snapshot has field ids
  (`ImportedFiles`). So it moves at once, or with the first job after the last imported file has expired.
- **Cost:** While a name waits to move, each commit reads manifests and up to 1,000 footers of other engines' files, until it finds one without
  ids. More such files, a file that is not Parquet, and an unreadable one keep the name where it is.
- **Impossible:** While an imported file is retained. The mapping is one table property for all snapshots, and Iceberg refuses a name with two
  ids. With the new id, the old file reads NULL in its own version, or gives dropped values to a column that was added again. With the old id, the
  new file reads NULL. The import is another engine's commit, which we cannot refuse.
- **Tests:** `CatalogNameMappingTest`; `CatalogKnownIssuesTest.nameMappingFindsRetypedColumnBesideImportedFile` is expected to fail.
