# `total-files-size` counted removed delete files

- **Found by:** the project's [check of the specification](../specification-check.md).
- **Symptom:** After a correction, compaction or overwrite of a catalog table, the summary's size was too large. No row was affected.
- **Cause:** Only the sizes of removed data files were subtracted.
- **Fix:** Those of removed delete files are too, and an overwrite's total is its own size.
- **Test:** `CatalogDeleteFilesTest.totalSizeExcludesRemovedDeleteFiles`, which failed in both modes.
