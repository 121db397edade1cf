# A renamed catalog table forgot its job ids

- **Found by:** an independent tester (a model), on other testers' leads.
- **Symptom:** A committed, compacted and expired job was published again under the table's new name.
- **Cause:** Job states lie below the table's name.
- **Fix:** Each commit records its name in the property `stagewrite.state-paths`. A job without an outcome under today's name is looked up
  under the others, at open and before each commit. The state's UUID must match.
- **Test:** `CatalogJobIdTest.expiredJobStaysCommittedAfterRename`, `openJobIsNotPublishedAgainAfterItsCommitUnderAnotherName`.
- **Cost and limits:** A name under which only release 0.2.0 committed is not recorded. States were not moved below the UUID, because open
  jobs and older writers use the present keys. `CatalogPointerTest` lists the table's properties exactly, and now expects this one too.
