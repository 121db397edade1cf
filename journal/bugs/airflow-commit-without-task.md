# The job of a killed task, or of an equal map index, committed

**Found** as two known issues.

**Symptom.** A task that was marked failed still published. Two indexes of a mapped append with one query both published if they started together.

**Cause.** The task requested the commit with its submission, and compared other indexes before its own job was stored.

**Fix.** A task stages its job, compares the other indexes, and then requests the commit unless it was killed. An abort in `on_kill` was
rejected: it misses SIGKILL, and a retry would lose the work.

**Cost.** A second submission, which reads the job's records from the store. Two equal indexes can abort each other, and both fail.

**Open.** A commit that was requested before the kill continues. A renamed task has new job ids, and its requests equal those of a second
task with the same query. A recreated run has the ids of the deleted one, so its append counts as a retry. No fix of these two was tried.

**Test.** `test_task_marked_failed_publishes_nothing` under Airflow's scheduler, and `test_concurrent_equal_map_indexes_append_at_most_once`.

**Later.** [Renamed tasks](airflow-renamed-task.md) and [recreated runs](airflow-recreated-run.md) were partly fixed.
