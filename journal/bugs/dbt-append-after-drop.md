# A dbt append committed to a table that was dropped and built again

- **Found by:** an independent tester (a model), in the fix of [a build that races an append](dbt-build-races-append.md).
- **Symptom:** `DROP TABLE` and a build came between an append's last check and its commit request. The table had that day's rows twice, and dbt failed only afterwards.
- **Cause:** The drop deleted the staged job. The commit request then planned a new one under the new build id, and committed it without the callback `on_staged`.
- **Fix:** The commit of a staged statement is `isResumeOnly`, so it never plans. It fails with "The state of job ... was deleted". This holds for every caller of `on_staged`.
- **Test:** `test_append_does_not_commit_to_a_table_that_was_dropped_and_built`.
