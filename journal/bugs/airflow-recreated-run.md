# The overwrite of a recreated run wrote nothing

**Found** as a known issue.

**Symptom.** A run was deleted and created again. Its overwrite succeeded, and the table kept another job's rows.

**Cause.** The run had the deleted run's job ids, so the task counted as a retry.

**Fix.** A first try cannot be a retry. If it finds a job, an idempotent query replaces it. An append still writes nothing, as after a clear,
because the deleted run's rows are in the table.

**Open.** If the first try ends before it stores its job, the second sends the same requests as a retry of the deleted run, which must not
publish again. Airflow gives a task no identity of its run that both survives a clear and differs after a deletion.

**Test.** `test_recreated_run_overwrites_again` had two versions for three without the fix; its second case is expected to fail.
`test_clear_after_edits_and_recreated_run` runs it in Airflow.
