# A restart removed the partitioning of another engine's empty table

- **Found by:** an independent tester (a model).
- **Symptom:** `CREATE OR REPLACE TABLE AS` failed on an empty partitioned table of a catalog. With `--restart` it succeeded, and the table was unpartitioned.
- **Cause:** The statement's open job was taken as evidence that it had created the table, but `OR REPLACE` opens on any table.
- **Fix:** Only a table with `stagewrite.created-by-job` loses a partitioning that the statement does not state. An unmarked table that a job of 0.4.0 created already has that statement's partitioning. It costs nothing.
- **Options:** The plan's `base` would tell too, but a restart replaces the plan.
- **Test:** `CatalogCreationTest`.
