# `get_progress` published a job that was only to be staged

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** `submit_job` failed its check, and its `Client` did not poll it. `run_job(should_commit=False, should_restart=True)` staged the job. After a coordinator's restart, `get_progress` resent the first submission, which committed it.
- **Cause:** `run_job` left the earlier submission in `_unfinished_submissions`. So did a `submit_job` that was interrupted or had an unknown outcome.
- **Fix:** Both remove it before they send, and restore it only if the coordinator refuses the request. A submission by another client does not withdraw this client's request to commit.
- **Test:** `test_progress_does_not_resend_superseded_submission` and `test_submission_supersedes_earlier_one_unless_refused` in `python/tests/test_client.py`.
