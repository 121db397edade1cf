# An earlier Spark driver fenced its retry

**Found** by an independent tester (a model).

**Symptom.** A driver that was slow in a shuffle stage took the job from its retry, and published the uncorrected rows.

**Cause.** A write opened its job after the shuffle stages, and replaced any unfinished plan.

**Fix.** A write with a `job-id` opens the job before its first stage, and later replaces only its own plan. Comparing with the state at `save` alone would let the earlier driver win while both are in their shuffles.

**Cost.** One more plan and state for each such write. A write that fails in a shuffle stage leaves an open job.

**Test.** `DriverRetryTest.retryFencesADriverInItsShuffleStage`.
