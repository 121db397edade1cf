# A test's directory could not be deleted, because its closed cluster still wrote

- **Found by:** one run of all tests on a loaded machine, in `SubmissionOutcomeTest.abortsJobDuringPlanningOrCheck`.
- **Cause:** The table's directory gained a file while JUnit deleted it. Closing a coordinator does not join its threads, and the test releases a blocked check just before it ends. That this thread was the writer is inferred.
- **Fix:** `ClusterFixture.close` waits for the running writes of its nodes, and refuses later ones, as the end of a process would. No assertion changed.
