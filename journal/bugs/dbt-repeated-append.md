# A dbt append without `job_id` can double its rows (open)

- **Found by:** the project; it was a known issue.
- **Symptom:** A model reads `{{ this }}`, but selects rows that the table has. Each `dbt run` appends them again.
- **Why no fix is possible:** A scheduler's retry after the commit and the next intended run are the same command on the same table. Each has a new invocation id, and a killed dbt leaves no results file.
  The intended run must append what the model selects, so the retry does too. The rows cannot decide, since two equal charges are two rows. Only `job_id` names the data.
- **Option:** Refusing every append without `job_id` would refuse dbt's usual `WHERE time > (SELECT max(time) FROM {{ this }})`, which is safe.
- **What failed:** Refusing a row that the table already has, by a join on all columns inside the `INSERT`, tried as SQL. It refused the test's model. But it doubled the rows of the same model with `now() AS loaded`,
  and it refused the correct `FROM source EXCEPT ALL FROM {{ this }}` for a second equal charge. It also reads the whole table: appending 1,000 rows to 20 million took 16.5 to 17.1 s in place of 7.8 to 9.5 s
  (three alternating local runs, with the JVM's start, on an overloaded machine).
- **Test:** `test_known_issue_repeated_append_that_reads_its_table_adds_no_rows` expects the failure.
