# A dbt append without `job_id` can double its rows (open)

- **Found by:** the project; it was a known issue.
- **Symptom:** A model reads `{{ this }}`, but selects rows that the table has. Each `dbt run` appends them again.
- **Why no fix is possible:** A scheduler's retry after the commit and the next intended run are the same command on the same table. Each has a new invocation id, and a killed dbt leaves no results file.
  The intended run must append what the model selects, so the retry does too. The rows cannot decide, since two equal charges are two rows. Only `job_id` names the data.
- **Option:** Refusing every append without `job_id` would refuse dbt's usual `WHERE time > (SELECT max(time) FROM {{ this }})`, which is safe.
- **Test:** `test_known_issue_repeated_append_that_reads_its_table_adds_no_rows` expects the failure.
