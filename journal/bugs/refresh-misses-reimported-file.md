# A refresh missed a file that was imported again

- **Found by:** an independent tester (a model).
- **Symptom:** pyiceberg deleted an imported file, and imported corrected rows from the same path and of the same size. The refresh
  reported `UNCHANGED`.
- **Cause:** A file of another engine has no checksum in its manifest, and was identified by its path and size.
- **Fix:** `ReimportedFiles` searches the snapshots since the previous run for such a path, and the run is then full. Sequence numbers were
  rejected, because format version 1 has none. Cost: the run is also full if those snapshots have expired or were rolled back, and the
  planner reads the manifests that they added after the first one that is no append.
- **Test:** `ForeignFileCorrectionTest.refreshIsFullAfterAPathWasImportedAgain`.
