# dbt's date macros dropped a literal's offset

- **Found by:** the project; it was a known issue.
- **Symptom:** `dbt.dateadd('hour', 1, "'2027-01-09 01:00:00+02:00'")` was two hours late. `date_trunc` and `datediff` had the same fault.
- **Cause:** Every string literal was cast to `TIMESTAMP`, which ignores an offset.
- **Fix:** A literal with an offset or a zone after its time is cast to `TIMESTAMPTZ`. Doing so for all literals would change the column types of existing models.
- **Test:** `test_cross_database_macros`.
