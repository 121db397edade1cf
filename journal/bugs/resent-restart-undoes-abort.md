# A failover undid the abort of a restarted script

- **Found by:** an independent tester (a model). No release had the bug.
- **Symptom:** A script ran with `--restart`, its coordinator was killed, and `job abort` confirmed the abort. The client's next poll opened `ID-N.attempt-2`, published it and exited 0. That suffix also made a long job id invalid.
- **Cause:** A restart [replaced an aborted job](aborted-statement.md). A poll of `sql` equals the first request, so a successor cannot tell whether the run began before the abort.
- **Fix:** The replacement is undone. [A later design](aborted-statement.md) replaces only the jobs that a request names.
- **Rejected:** Storing `submissionId` with the job: it is optional, and another run that began earlier has another id. A flag in later polls: a raw client omits it, and the first request can be the one that is resent. Comparing clocks.
- **Test:** `AbortedStatementTest.resentRestartDoesNotPublishAnAbortedStatement`.
