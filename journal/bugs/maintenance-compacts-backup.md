# Automatic maintenance compacted a backup

- **Found by:** an independent tester (a model).
- **Symptom:** A `copy` in the warehouse was compacted by the coordinator, and the next `copy` to it exited 2.
- **Cause:** The copy inherits `stagewrite.maintenance=true`.
- **Fix:** `copy` marks its metadata, and maintenance skips a table whose last update is a copy. Removing the property was rejected, because a restored table would lose it. A restored table is maintained from its first commit on.
- **Test:** `MaintenanceTest.maintainsCopyOnlyAfterItsOwnFirstCommit`.
