# An erased value stayed in the current manifest

- **Found by:** an independent tester (a model).
- **Symptom:** After `DELETE`, `expire` and `gc`, a DELETED entry had the value as a bound or a partition value, also after later commits.
- **Cause:** The entry was a full copy, in the manifest of the files that stayed.
- **Fix:** A DELETED entry has no statistics. Other engines need its partition value for change scans and conflict checks, so it stays, in a manifest of its own that the next version drops. That costs one more PUT for each partly rewritten manifest of a partitioned table or of vectors.
- **Test:** `RemovedEntryTest.erasedValuesLeaveManifests`.
