# A renamed task appended again after a clear

**Found** as a known issue.

**Symptom.** A task was renamed, and an old run was cleared on the new DAG version. Its rows were appended twice.

**Cause.** Job ids contain the task id.

**Fix.** Airflow keeps the old task instance in the state `removed`. A task compares its query with the jobs of its run's removed tasks, and
reports an equal committed one.

**Cost.** One request to Airflow for each try, and a listing of the table's jobs if the run has removed tasks.

**Open.** A renamed DAG has no link to its old runs: its requests equal those of a second DAG with the same query, which must append.
Likewise, a renamed task with another query equals a new task beside a removed one.

**Test.** `test_clear_of_renamed_task_appends_nothing`, which was expected to fail, and `test_clear_after_edits_and_recreated_run` in Airflow.
`test_run_of_renamed_dag_appends_nothing` is expected to fail.
