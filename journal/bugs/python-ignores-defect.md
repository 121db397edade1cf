# Python reported success for a version with a defect

- **Found by:** the author of `defect`, by reading.
- **Symptom:** `run_job` returned, and an Airflow task succeeded, although another engine had damaged the version during its commit.
- **Cause:** The phase stays `COMMITTED`, and the client did not read `result.defect`.
- **Fix:** It raises `CorruptDataError`, which Airflow does not retry. So does a killed task whose abort finds that commit. dbt runs statements, which the coordinator fails itself.
- **Test:** `test_version_with_a_defect_is_an_error` and `test_task_fails_once_for_a_version_with_a_defect`.
