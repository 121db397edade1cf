# `gc` deleted the files of a snapshot that its catalog hides

- **Found by:** a review of the specification and the journal; an independent tester (a model) reproduced it.
- **Symptom:** A retained version became unreadable.
- **Cause:** A catalog that also trims the snapshot log cannot be told from one that expired the snapshot.
- **Fix:** In a catalog, cleanup keeps the data and manifests of a committed job whose snapshot it does not see.
- **Test:** `CatalogEvidenceTest.cleanupKeepsFilesOfHiddenSnapshot`.
- **Cost and limits:** The catalog's engines must delete the files of expired versions, by their expiry or their orphan cleaner.
