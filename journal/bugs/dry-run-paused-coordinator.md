# `run --dry-run` waited for a paused coordinator

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** While the first listed coordinator was paused, `run` succeeded and `run --dry-run` did not answer.
- **Cause:** `CoordinatorClient.explainQuery` had a read timeout of 30 minutes. Only the [Python client](python-paused-coordinator.md) probed the coordinator meanwhile.
- **Fix:** The Java client also requests the coordinator's health during that wait, and goes to the next one if it does not answer. It costs one thread for each such request.
- **Test:** `CoordinatorServerTest.explanationSkipsPausedCoordinatorAndWaitsForSlowOne`.
