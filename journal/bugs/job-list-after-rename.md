# A renamed catalog table listed no jobs, and Airflow appended twice

**Found by** the developers (models), from a lead of an independent tester (a model).

**Symptom.** After a table's rename, `list_job_ids` was empty. A cleared task that had also been renamed, or whose map index had shifted, appended its rows again.
A task with unchanged ids was not affected, because it needs no listing.

**Cause.** `TableCatalog.listJobIds` read only the states below the table's present name.

**Fix.** It also lists the states below the names in `stagewrite.state-paths`, and returns the jobs that ended in this table, which are those that `compare` finds.

**Cost and limits.** One listing for each former name, and one read for each of its jobs with the prefix. A name under which only release 0.2.0 committed is [not recorded](job-ids-after-rename.md).

**Test.** `JobListTest.listsJobsCommittedBeforeRename` got an empty list without the fix.
