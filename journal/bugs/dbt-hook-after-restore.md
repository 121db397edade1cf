# After a restore, a repeated dbt append deleted its day

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** A table was restored from a backup, and a day was loaded again. Repeating that `job_id` ran its `DELETE` pre-hook, appended nothing, and exited 0.
- **Cause:** The append had moved to its next script id, because the first one's record outlived the restore. [The hook's lookup](dbt-repeated-hook-deletes-rows.md) stopped at the first id, whose job the restored table lacks.
- **Fix:** The lookup also passes an id that has a script record.
- **Options:** Listing the table's jobs waits for the store's staleness bound, and the history lacks expired versions.
- **Cost:** An `EXPLAIN` and a `SELECT 1` for each hook that writes the model's table.
- **Test:** `test_pre_hook_deletes_no_rows_that_were_appended_after_a_restore`.
