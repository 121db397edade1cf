# An Airflow task waited for a paused coordinator

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** While the first listed coordinator was paused, a task did not fail over.

**Cause.** `compare`, `jobs` and `explain` wait up to 30 minutes for their response, since they list inputs.

**Fix.** During that wait the client requests the same coordinator's health every few seconds, and goes to the next one if it does not answer.

**Cost.** One thread for each such request.

**Test.** `test_slow_operation_leaves_paused_coordinator` in `python/tests/test_transport.py` timed out without the fix.
