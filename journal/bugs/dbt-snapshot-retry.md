# A repeated snapshot left two current rows

**Found** by an independent tester (a model).

**Symptom.** An interrupted `dbt snapshot` committed during its retry, and every changed key got two current rows.

**Cause.** dbt computes the changes into a temporary table, and merges them by a second statement, which depends on no version.

**Fix.** The changes are a subquery of one `MERGE`, which the protocol commits only on the version that it read. Pinning the first read with `AT` would not have refused the commit.

**Cost.** None measured. There is one job in place of two, and a rival fails the snapshot.

**Test.** `test_snapshot_commits_only_on_the_version_that_it_read`.
