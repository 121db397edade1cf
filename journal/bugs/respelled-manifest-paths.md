# A commit respelled another engine's manifest paths

- **Found by:** an independent tester (a model), on corrections and catalog tables.
- **Symptom:** After one append to a Spark table at `s3a://` or `file:/`, Spark's expiry deleted live manifests.
- **Cause:** The new manifest list held normalized paths, and Iceberg's expiry compares paths as text.
- **Fix:** `ManifestDescriptor` keeps the original text. `VersionBuilder` refuses a version in which an inherited path is not in the
  parent's list.
- **Test:** `CatalogInheritanceTest.keepsSpellingOfManifestPaths`.
- **Cost and limits:** Stagewrite's own files in such a table are still named `s3://` or `file:///`.
