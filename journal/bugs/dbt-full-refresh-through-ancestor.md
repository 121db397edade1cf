# dbt doubled a day after a full refresh through another model

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** An ephemeral model read all days under `flags.FULL_REFRESH`. The next append added its day again, although the model had a `job_key`.
- **Cause:** A build counted as holding only its own job's data if the model's own text rendered alike with and without the flag. Its inputs were not considered.
- **Fix:** After a full refresh, a model with a `job_key` always checks it. One without a key is refused if an ancestor's text tests the flag.
- **Option:** Requiring a key after every full refresh would refuse the usual model that selects one day.
- **Later:** [A macro could hide that test](dbt-macro-hides-full-refresh.md).
- **Test:** `test_full_refresh_through_another_model_is_no_single_job`.
