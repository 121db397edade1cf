# An append that release 0.1.0 had expired committed again after the loss of its state

- **Found by:** the project; it was a known issue.
- **Cause:** [The earlier argument](lost-state-in-catalog.md) assumes that the metadata log has moved on. In the reported case it had not, and nothing read it.
- **Fix:** Until a path table's first update by release 0.5.0 or later, opening a job, and that update, give each job in the log's files that has no state its second copy.
- **Cost:** Up to 100 metadata files are read, until that update, and only if a version has expired. Files of release 0.4.0 are not read, because it copied the states that it expired.
- **Incomplete at first:** The log was read only until an update by 0.4.0, which does not read it itself.
- **Regression:** An independent tester (a model) truncated one of those old files, which then blocked every write to a table that 0.4.0 could write. There it now counts as lost (`corruptFileInTheMetadataLogOfPreviousReleaseBlocksNoCommit`).
- **What remains:** Jobs that have left the log, and catalog tables. No object then holds the id, so [no fix is possible](lost-state-in-catalog.md).
- **Test:** `RestoreTest.metadataLogProtectsIdThatFirstReleaseExpired` and `metadataLogProtectsIdAfterAnUpdateByPreviousRelease`.
