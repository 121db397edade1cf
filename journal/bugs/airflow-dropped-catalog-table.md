# A cleared task failed after its catalog table was dropped

**Found** by an independent tester (a model).

**Symptom.** A task without a `job_id` failed with "Use another job id".

**Cause.** The refusal of its first id escaped.

**Fix.** If the cluster refuses that id but not the table, the task takes its next id. A task with a `job_id` still fails.

**Cost.** None.

**Test.** `test_task_without_job_id_passes_over_a_refused_id`.
