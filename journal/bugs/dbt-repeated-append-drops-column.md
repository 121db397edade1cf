# A repeated dbt append dropped a later day's column

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** With `sync_all_columns`, day 3 added a column. A retry of day 2 appended nothing, and dropped that column with its values.
- **Cause:** The columns were synchronized whether or not the id had been published.
- **Fix:** A published id drops no column.
- **What failed:** Adding none either. The repetition's statement then did not bind if a later id had dropped one of its columns, so such a column returns empty.
- **Cost:** Three small requests for an append with that policy. If dbt is killed between the append and its drop, the column stays until the next id.
- **Test:** `test_published_job_id_keeps_the_columns_of_a_later_one`.
