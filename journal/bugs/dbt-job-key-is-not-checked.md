# A dbt model with a `job_key` got a day twice

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** Under `--full-refresh`, a model with `full_refresh=false` appended its ancestor's whole history. Another model's pre-hook staged all history for its build, and a backfill then doubled a day.
- **Cause:** The key was checked only after a build that seemed to hold several ids. That inference sees neither hooks nor an append's own inputs.
- **Fix:** A declared `job_key` is always checked. Without one, an append under `--full-refresh` is refused if an ancestor tests for that flag. An id that was published without the check is still recognized.
- **Cost:** Every append of such a model reads the key's columns, and commits only on the version that it read.
- **Test:** `test_full_refresh_appends_no_history_to_a_protected_model`.
