# Iceberg's expiry deleted a Puffin file with a live vector

- **Found by:** an independent tester (a model).
- **Symptom:** Two vectors shared a file, and a later `DELETE` replaced one. `Table.expireSnapshots()` then deleted the file, and the table was unreadable.
- **Cause:** Iceberg 1.12.0's incremental cleanup deletes the file of each DELETED entry.
- **Fix:** A replaced vector gets no DELETED entry while its file has a live one, which covers existing files. In a catalog each new vector has its own file, because Spark writes such an entry too. That costs up to 64 PUTs for a batch in place of one.
- **Test:** `RemovedEntryTest.sharedPuffinFileIsDeletedOnlyWithItsLastVector`, `vectorsOfCatalogTableShareNoFile`.
