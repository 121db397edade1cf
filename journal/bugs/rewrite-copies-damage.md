# A rewrite gave damaged data a valid checksum

- **Found by:** a review of the specification and the journal; an independent tester (a model) reproduced it.
- **Symptom:** After `compact`, `verify` passed with wrong values.
- **Cause:** Nothing compared a file with its stored checksum before its pages or rows were copied.
- **Fix:** The plan holds the CRC32C of each file to rewrite, and the batch that reads its first row group verifies it. A file whose rows
  all match is dropped unverified, so a damaged file can still be removed.
- **Test:** `CorrectionSafetyTest.rewriteRefusesDamagedFile`.
- **Cost and limits:** Each rewritten file is read twice, and planning reads the manifests once more. Another engine's files have no
  checksum, nor have entries of manifests that it rewrote.
