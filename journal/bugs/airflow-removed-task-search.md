# The search for renamed tasks failed two valid Airflow tasks

**Found by** an independent tester (a model) of the fixes of the clients. The fix for renamed tasks had introduced both.

**Symptom.** An operator that a `@task` function created and executed always raised. A new mapped append with other SQL and inputs was refused
as the repetition of a removed task.

**Cause.** The operator read its own DAG, and had none. A difference in SQL was ignored if the task's indexes share their SQL, which says
nothing about a removed task.

**Fix.** The DAG comes from the context. The SQL of a removed task must be equal.

**Test.** `test_operator_without_dag_inside_task` and `test_appends_other_sql_than_that_of_removed_mapped_task` failed without the fix.
