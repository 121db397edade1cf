# A check saw an empty `t`

- **Found by:** independent testers (models), on histories, corrections and leads.
- **Symptom:** A violated check passed in `compact`, and in a job that was committed under another path of its table.
- **Cause:** `t` was the files of query stages below the committer's spelling of the data prefix.
- **Fix:** The files are matched by their path below the table. For `compact`, as for `delete`, `t` is the whole version.
- **Test:** `CorrectionSafetyTest.checkSeesResultUnderOtherPath`, `checkOfCompactionSeesRows`.
