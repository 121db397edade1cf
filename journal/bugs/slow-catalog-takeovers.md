# A slow catalog made healthy coordinators replace each other

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** With 4 s for each catalog request, the retry of a committed job had no answer after 120 s and 3 takeovers.
- **Cause:** `submit` and `progress` read the catalog within the request. A standby abandoned the forwarded request after 2 s, and counted the active coordinator as unreachable. The successor planned the submission again.
- **Fix:** While a forwarded request is pending, the standby requests the active coordinator's health every 500 ms. The timeout counts from the last answer, and a poll waits for at most 60 s. A coordinator that answers nothing is detected as early as before.
- **Cost:** A coordinator that alone has a slow connection to the catalog is no longer replaced.
- **Result:** The retry took 108 s without a takeover, and 69 s with a single coordinator (one run each). A client repeats a request at each coordinator until its growing timeout covers the response.
- **Test:** `CoordinatorServerTest.standbyWaitsForSlowResponseOfHealthyCoordinator`. `standbyReplacesCoordinatorThatAnswersNoRequest` passes before and after the fix.
