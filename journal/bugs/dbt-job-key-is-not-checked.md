# A dbt model with a `job_key` got a day twice

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** Under `--full-refresh`, a model with `full_refresh=false` appended its ancestor's whole history. Another model's pre-hook staged all history for its build, and a backfill then doubled a day.
- **Cause:** The key was checked only after a build that seemed to hold several ids. That inference sees neither hooks nor an append's own inputs.
- **Fix:** A declared `job_key` is always checked. Without one, an append under `--full-refresh` is refused if an ancestor tests for that flag. An id that was published without the check is still recognized.
- **What failed:** Falling back to the script without the check for any id that has it. After a restore that script appended again, so the fallback now needs a published id, and any other is refused.
- **Cost:** Every append of such a model reads the key's columns, and commits only on the version that it read.
- **Open:** Another tester showed that the check's refusals now also reach models that loaded without it. The fix stays, because doubled rows are worse.
  The check's text has the key's type, so a published id is refused as other SQL once that type was widened (`test_known_issue_published_job_id_repeats_after_its_key_was_widened`). Another text would refuse every id that was published with this one.
  A text key whose CSV values look like numbers must be declared in `csv_options`, and NULL counts as a key's value.
- **Test:** `test_full_refresh_appends_no_history_to_a_protected_model`.
