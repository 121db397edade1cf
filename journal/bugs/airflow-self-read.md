# A cleared task applied an update of its own table twice

**Found by** an independent tester (a model) that followed other testers' leads.

**Symptom.** The input spelled the table's path with `//`. After a clear, the balance was 120 in place of 110.

**Cause.** `is_idempotent` compared the texts of locations.

**Fix.** If the task already has a job, the cluster plans the query, and `explain` says whether it reads its table. `publish_once` also finds the jobs that `publish_generation` created, so a change of `republish_on_clear` appends nothing twice. Cost: one more planning for a retry or a clear.

**Test.** `test_does_not_repeat_query_of_own_table_under_other_name` in `python/tests/test_scheduling.py`.
