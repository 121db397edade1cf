# verify accepted a manifest list that was taken from a copy

Found by an independent tester (a model), testing the operator's tools. The live table then read the backup's files, and was lost
with that backup.

**Cause.** Nothing checked that a file lies in its table.

**Fix.** `verify` reports such a file. The manual says to restore files by `copy`.

**Test.** `TableCopierTest.findsManifestListThatWasTakenFromCopy`.

**Cost.** `verify` reads the manifests once more.
