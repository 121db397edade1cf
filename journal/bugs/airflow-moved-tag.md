# A cleared task published the earlier snapshot of a moved tag

**Found by** an independent tester (a model) of the clients.

**Symptom.** A task's process died, its input's tag was moved, and the task was cleared. It succeeded with the outdated rows.

**Cause.** `InputInventory` compared no snapshot if the input had a version, although a tag or branch can move.

**Fix.** It resolves the version again, and compares the snapshots. A resumed `run` now also warns if the tag or branch has moved or is gone.

**Test.** `test_continues_job_only_if_tag_has_same_snapshot` in `python/tests/test_scheduling.py`.
