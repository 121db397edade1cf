# A mapped append doubled a file whose index fell by two

**Found by** an independent tester (a model) of the clients.

**Symptom.** Two files were withdrawn and the run was cleared. The next file was appended again, and every task succeeded.

**Cause.** `_check_other_map_indexes` stopped at the first higher index without a job. An index has none if it was refused, or writes another table.

**Fix.** The new operation `jobs` lists a table's job ids by prefix, and the task compares its query with each job of its run. Probing all 1,024 indexes was rejected: it took 20 s for each task. Cost: one listing of the table's states, after the staleness bound, and one request for each listed job.

**Test.** `test_refuses_query_of_map_index_after_gap` in `python/tests/test_scheduling.py`.
