# The retry of an overwrite inside an Airflow task failed

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** The second try of `@task(retries=1)` failed with "retries were reduced".

**Cause.** The operator subtracted its own `retries` from `max_tries`, and so took the retry for a clear.

**Fix.** It uses the `retries` of the running task.

**Test.** `test_nested_overwrite_uses_retries_of_its_task` failed without the fix.
