# dbt appended although an operator had aborted its job

- **Found by:** the project, by reading; it was a known issue.
- **Symptom:** An abort before the first batch of a `job_id` append was taken for that of an earlier run, so dbt appended under its next script id.
- **Cause:** The adapter told the two apart by the phases that it had seen.
- **Fix:** It reads the job before it submits. Only an abort that precedes that read leads to the next id. Marking a build costs one more `EXPLAIN` and read.
- **Test:** `test_abort_before_the_first_batch_fails_the_append`.

An independent tester (a model) found that an aborted id also refused corrected SQL, because the script's text was compared first. The same read fixes that (`test_aborted_job_id_takes_other_sql`; the tester's script failed before it).
