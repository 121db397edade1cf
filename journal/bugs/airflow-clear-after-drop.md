# A cleared append succeeded after its table was dropped

**Found by** an independent tester (a model) of the clients.

**Symptom.** The task reported version 1 of a table that did not exist.

**Cause.** The coordinator [answered from memory](remembered-outcome.md), and `publish_once` ignored that its abort found no job.

**Fix.** `publish_once` decides from `compare` and `abort`, which read the job's state.

**Test.** `test_appends_again_after_drop` in `python/tests/test_scheduling.py`.
