# `dbt run --empty` used up a job id

**Found** by an independent tester (a model).

**Symptom.** The real run of that id succeeded, and loaded nothing. By reading, `--empty` also emptied a `refresh` model and closed every row of a snapshot with `hard_deletes`, and `--sample` published a part of an id.

**Cause.** The materializations ignored both flags.

**Fix.** With `--empty`, a build records no job id, and a change of an existing table is only planned. A model with a `job_id` refuses `--sample`.

**Cost.** None.

**Test.** `test_empty_run_uses_no_job_id_and_deletes_no_row`.
