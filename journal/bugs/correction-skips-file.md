# Corrections skipped files

- **Found by:** an independent tester (a model), on corrections and catalog tables.
- **Symptom:** Deletes and upserts left matching rows in a file whose path has `//`, or whose `date` column was promoted to `timestamp`.
- **Cause:** `BaseVersion` dropped each file on which two scans disagreed. One did not normalize paths, and the other took days for
  microseconds.
- **Fix:** Both normalize paths. A file that the filtered scan lacks is looked up in an unfiltered one, and a miss is an error. Bounds of a
  former date do not prune.
- **Test:** `ForeignFileCorrectionTest.deleteFindsFileWhosePathIsNotNormalized`, `correctionFindsFileWithBoundsOfPromotedDate`.
