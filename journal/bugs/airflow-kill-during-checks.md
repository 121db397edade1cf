# A task that was killed during its job's checks still published

**Found** as a known issue.

**Symptom.** A task timed out or was marked failed after it had requested the commit. The version appeared later.

**Cause.** The task only stopped waiting.

**Fix.** It aborts the job, which either precedes the commit or reports it. For a query that a clear repeats, it then opens the next job
without a commit, because a retry takes a last job that is aborted for an operator's decision.

**Cost.** The retry computes the rows again.

**Test.** `test_kill_during_checks_publishes_nothing` found a version without the fix.
