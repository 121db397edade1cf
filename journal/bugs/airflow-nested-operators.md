# Operators in one Airflow task shared a job id

**Found by** an independent tester (a model) of the fixes of the clients. Another one, of the fixes of Spark and Airflow, found the regressions of the first fix.

**Symptom.** A `@task` appended three versions of a staging file with three operators, and succeeded with the rows of only the first.

**Cause.** The job id has only the id of the enclosing task, so each later operator took itself for a retry of the first.

**First fix, withdrawn (30d8d8f3).** The job id also had the operator's `task_id`. A retry or a clear then appended again whenever that suffix changed:
after the upgrade for an operator in a callback or a subclass, after a `@task` was renamed or replaced by its operator, and with a map index or a try number in the `task_id`.

**Rejected.** A suffix by the order of the writes: a retry that omits or reorders items would silently skip some and repeat others.

**Fix.** Job ids are those of release 0.2.0. A try records the jobs that it has reported, and fails a write that resolves to one of them, unless the write is repeatable.
The record has the cluster's table location, so another spelling is recognized. It also lets a second overwrite follow a clear, which failed with "retries were reduced".

**Cost.** A task cannot append to one table twice. With default options, release 0.2.0 could not either.
A task that executes its committed append again within one try now fails; release 0.2.0 skipped it.

**Limit.** The record is in the memory of one try. Another try, process or task [compares the input files](airflow-modified-input-file.md).

**Test.** `test_job_id_omits_task_id_of_nested_operator` fails with the first fix. `test_refuses_second_append_of_try` and `test_try_overwrites_table_several_times` fail without the record.
`test_refuses_second_append_of_one_task` replaces the first fix's test, which expected three appends.

A tester of this fix noted one more cost: a task that overwrites a table and then appends to it now fails at the append. In 0.2.0 it could work until a clear.
