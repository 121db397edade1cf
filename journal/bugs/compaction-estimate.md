# Automatic compaction took the whole table for the size of its rewrite

- **Found by:** the ledger load of [the promise check](../promise-check.md), whose coordinator logged compactions of no rows.
- **Symptom:** A table with nothing to compact got an empty version after each write. Small files beside large ones stayed for up to a week.
- **Cause:** The estimate of the rewrite stage was the size of all files that the compaction considered, and the limit of four times the added bytes used it.
- **Fix:** The estimate is the size of the files that the stage copies.
- **Test:** `MaintenanceTest.tableWithNothingToCompactGetsNoVersion`, `smallFilesAreCompactedBesideALargePartition`.
