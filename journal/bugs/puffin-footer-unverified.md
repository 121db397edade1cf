# A damaged Puffin footer passed verify and copy

- **Found by:** an independent tester (a model).
- **Symptom:** With a flipped bit in the footer, or a file from a copy, `verify` passed and pyiceberg returned deleted rows. `copy` replaced the backup's intact file.
- **Cause:** Stagewrite reads a vector by the manifest's offset, and pyiceberg by the footer, which has no checksum.
- **Fix:** `verify` and `copy` compare the file's size and footer with each live manifest entry. A checksum of our own was rejected, since it would miss an intact file of another table. `verify` reads each Puffin file once more.
- **Test:** `DeletionVectorTest.verificationChecksPuffinFooter`, `RemovedEntryTest.copyRefusesPuffinFooterThatNamesAnotherFile`.
