# Airflow operators on a thread pool hung

**Found by** an independent tester (a model) of the fixes of the clients. [The search for renamed tasks](airflow-removed-task-search.md) had introduced it.

**Cause.** Each operator asks Airflow's supervisor for the run's tasks, and that channel is not thread-safe. **Fix.** The operators' requests hold a lock.

**Test.** `test_operators_on_thread_pool` failed without the fix.

**Open, not tried and without a test.** The tester once saw an overwrite fail with "retries were reduced" after a clear, when its task had caught an earlier operator's failure.
