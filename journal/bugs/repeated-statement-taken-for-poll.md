# A repeated statement was taken for a poll

- **Found by:** the project; it was a known issue.
- **Symptom:** A client stopped polling a `SELECT`, and repeated it under its script id. It got the earlier result, without later commits.
  A repeated write likewise joined the earlier run, so its views and inputs were not compared with the job's.
- **Cause:** The request's body was the key of a running statement, and a poll has the same body as a repetition.
- **Fix:** The key includes a `submissionId`, which the command line, the Python client, dbt and Flight SQL draw for each run. It is a query parameter, which a coordinator of 0.4.0 ignores.
- **Tests:** `RepeatedSubmissionTest`, `test_each_run_of_a_statement_polls_under_its_own_id`.

## A client that sends no id

No fix is possible within the documented protocol. Take a request at t0, a commit at t1, and an identical request at t2. If the second request is a repetition, its result must include the commit,
so the query must start again. If it is a poll, the coordinator receives the same bytes at the same times. A correct coordinator thus restarts a query at each poll that follows a commit,
and a query that takes longer than the interval between commits never ends.

| Option | Why it was rejected |
|---|---|
| Require the id | Programs that follow the manual of 0.4.0 would fail |
| Hold the request until the query ends | Their timeouts expect an answer within 250 ms |
| Discard a result that was not collected at once | A client that sleeps between polls would compute each query twice or for ever, and a query that is still running stays stale |
| Refuse only a request that is ambiguous | Every poll that follows a commit is, so a slow query of a busy table would always fail |
| Tell runs apart by their connection | A client may open one for each poll, or reuse one for every run, and a standby forwards over its own |
