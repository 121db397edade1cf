# A former coordinator aborted a staged job, and replaced a profile

**Found by** an independent tester (a model).

**Symptom.** A coordinator was paused, and its successor staged a `--no-commit` job within its timeout. The first one resumed after the timeout and aborted the job.
In another run it replaced the profile of the committed job by one with no batches.

**Cause.** Both writes depended only on what the process remembered. Staging does not change a job's state, so a conditional write alone would not have refused the abort.

**Fix.** An abort for a limit reads the state, renews the lease, checks that the state has its own options and plan, and writes on that state's ETag. That applies while a job is
planned, loaded or running. A profile is created if absent. An existing one is replaced on its ETag, by the run that committed or after a renewal; that of the committing run is final.
Renewing before every profile was rejected: it costs a lease write for each job, and loses the profile of a coordinator that commits and then hands over. A job without an earlier profile sends no further request.

**Test.** `FormerCoordinatorTest`.
