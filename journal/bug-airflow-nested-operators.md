# Operators in one Airflow task shared a job id

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** A `@task` appended three versions of a staging file with three operators, and succeeded with the rows of only the first.

**Cause.** The job id had only the id of the enclosing task.

**Fix.** It also has the operator's `task_id`. A task instance that has jobs under the id of release 0.2.0 keeps that id, so that a clear does not append again.

**Cost.** An operator whose `task_id` changes between tries appends again.

**Test.** `test_operators_of_one_task_append_once_each` failed without the fix. `test_nested_append_finds_job_of_enclosing_task` covers the upgrade.
