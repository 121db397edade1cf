# A mapped append was refused because of an unpublished job

**Found by** an independent tester (a model) of the clients. The comparison of map indexes had introduced it.

**Symptom.** A file failed its check, was corrected, and moved to a lower index. Every clear failed with "its rows would count twice".

**Cause.** `_check_other_map_indexes` counted an open job as published, and no task had that index any more.

**Fix.** The task aborts the other job, and fails only if that had committed. Of two running indexes with the same query, the earlier one can now be the one that fails.

**Test.** `test_aborts_open_job_of_shifted_map_index` in `python/tests/test_scheduling.py`.
