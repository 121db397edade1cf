# A repeated dbt append dropped a later day's column

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** With `sync_all_columns`, day 3 added a column. A retry of day 2 appended nothing, and dropped that column with its values.
- **Cause:** The columns were synchronized whether or not the id had been published.
- **Fix:** A published id neither adds nor drops a column.
- **Cost:** Three small requests for an append with a policy that changes columns. If dbt is killed between the append and its drop, the column stays until the next id.
- **Test:** `test_published_job_id_keeps_the_columns_of_a_later_one`.
