# A snapshot named a rival's schema

- **Found by:** an independent tester (a model); it was a known issue.
- **Symptom:** Another engine added a schema during a commit, and restored the current one. Time travel to the job's version used that schema.
- **Cause:** The snapshot states a schema id that the catalog assigns, and no requirement covers the set of schemas.
- **Fix:** As [for specs](spec-id-taken-by-rival.md), the request removes the 100 ids above the expected one, and then makes that one current. The catalog refuses it if it assigned another, and the commit is built again.
- **Older catalogs:** `remove-schemas` is a recent update, and schema changes are common, so it is not required. After a refused commit, a request that removes a schema which does not exist shows whether the catalog knows it.
  If that request fails for any reason, the next try has no guard. Probing first would cost every schema change a metadata file.
- **Tests:** `CatalogInheritanceTest.snapshotNamesItsOwnSchemaAfterRivalAddsOneDuringCommit` and `addsSchemaInCatalogThatCannotRemoveSchemas`. They use Iceberg's own REST server only.
