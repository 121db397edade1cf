# `job status` showed a committed job as open

- **Found by:** reading [the same bug of `job abort`](abort-after-rename-and-back.md).
- **Symptom:** After a rename, a commit, an expiry and a rename back, the job was OPEN in `job status` and `job list`.
- **Cause:** `JobInspector` read only the state under the table's present name.
- **Fix:** It shares `findCommitUnderOtherName` with the abort.
- **Test:** `CatalogJobIdTest.abortReportsCommitUnderAnotherName`, whose new assertion found no version.
