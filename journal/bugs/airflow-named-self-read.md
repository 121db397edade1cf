# A cleared task that read its table by name applied a charge twice

**Found** by an independent tester (a model).

**Symptom.** A task without `job_id` and `inputs` read its own table by its SQL name, or through a view. A clear gave the balance 120 in place of 110.

**Cause.** The client asked the server's plan whether the query reads its table only if the query had `inputs`.

**Fix.** It always asks. Searching the SQL for the name in the client would miss views.

**Cost.** One more planning for a task without `job_id` and `inputs`.

**Test.** `test_query_that_names_own_table_needs_job_id`.
