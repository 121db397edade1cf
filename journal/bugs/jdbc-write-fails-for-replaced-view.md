# A JDBC write failed if its view was replaced during its staging

- **Found by:** the author of [the staged write](jdbc-failed-write-commits.md); it was a known issue.
- **Cause:** The commit is a second submission, which refuses a changed view, macro or input.
- **Fix:** That refusal proves that nothing was published, so the statement is staged once more under a new id, and gets the new view's rows. The driver does so for JDBC, and the coordinator for other clients.
- **Test:** `LostClientTest.writeIsStagedAgainIfItsViewWasReplaced`.
