# A cleared Airflow task published the inputs from before the clear

**Found by** an independent tester (a model) of the clients.

**Symptom.** The task succeeded with outdated rows if its first try after the clear failed early, or if the cleared try's process had died.

**Cause.** Only the first try after a clear aborted the old job, and a clear was inferred from `max_tries`. Airflow 3.1.8 changes neither that nor the run's `clear_number` when it clears a running task whose process is dead.

**Fix.** The operation `compare` compares a query with a stored job's options and pinned inputs. Every try continues a job only if both are equal, and otherwise replaces it. If the job has committed, an idempotent query is published again, and a forced repetition of any other fails with the reason. Cost: a retry lists its inputs, and loses the job's work if they have changed.

**Test.** `test_continues_job_only_on_same_inputs`, `test_republishes_overwrite_whose_input_changed` and `test_refuses_append_that_may_be_retry_or_clear` in `python/tests/test_scheduling.py`.
