# An early Ctrl-C left a dbt append's job open

- **Found by:** the test suite, on a loaded machine.
- **Symptom:** dbt was interrupted just after it had submitted a `job_id` append. The job stayed open, so corrected SQL under that id was refused. No row was published.
- **Cause:** A cancelled thread stopped polling if no response had named a job yet, while the coordinator went on to open one.
- **Fix:** A script with an id keeps polling until it can abort its job.
- **Open:** Other statements still stop at once, because one may be a long `SELECT`. The job of such a write stays open, but blocks no later run.
- **Test:** `test_cancellation_aborts_a_named_job_that_no_poll_has_reported`. `test_aborted_job_id_takes_other_sql` first showed it.
