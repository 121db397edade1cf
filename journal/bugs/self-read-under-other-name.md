# A job did not recognize its own table

- **Found by:** independent testers (models), on histories, corrections and the operator's tools.
- **Symptom:** A job that read its table through a link, another catalog or a metadata file was merged with a rival's commit, which doubled
  rows.
- **Cause:** Inputs were compared with the table by the text of their locations.
- **Fix:** `TableIdentity` compares the UUID in the input's metadata. Outside a catalog it also compares the recorded root, because `copy`
  keeps the UUID and a copy is another table.
- **Test:** `CorrectionSafetyTest.selfReadThroughLinkConflictsWithRival`, `ForeignFileCorrectionTest.recognizesTableInItsMetadataFile`.
