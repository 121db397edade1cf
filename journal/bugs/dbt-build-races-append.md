# A dbt append committed on a build that it had not seen

- **Found by:** the project; it was a known issue.
- **Symptom:** A full refresh committed between an append's last check and its commit. The table had that day's rows twice.
- **Cause:** The adapter compared the build id by a request of its own, and an append is rebased over any commit.
- **Fix:** Each build sets `stagewrite.build-id`. A plan records it, and the commit of an append compares it on the head that its pointer update is conditional on.
  The adapter's check after staging shows that the plan has the build that the model read.
- **Options:** An append that reads its table is refused after any commit, so parallel appends would fail. Refusing every append after an overwrite would change ordinary jobs.
  A build that aborts open appends misses one that opens just afterwards.
- **Cost:** Any other append to such a table is refused too, if a build overtakes it. A build by the adapter of 0.4.0 sets no such property, and is still reported only afterwards.
- **Tests:** `ChangedBaseTest.appendCommitsOnlyUnderItsBuildId`, `test_append_is_refused_after_a_build_that_follows_its_last_check`.
