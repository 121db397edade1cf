# A late renewal of the lease ended running statements, and made tests fail

- **Found by:** an independent tester (a model), who paused the tests' JVM for 3.3 s every few seconds.
- **Symptom:** Four tests failed with `NotActiveException`. In the product, a store stall of 3 s ended every running statement, and the client's resend started a distributed query, or a write with `--restart`, from the beginning.
- **Cause:** `Coordinator.callManager` refused every call while the lease was not confirmed. That check exists to send clients to another coordinator, but it also applied to the calls that an admitted statement makes in process.
- **Fix:** `UserSession` makes the check, once for each request of a client. A statement's own calls need only a term. Its result still reaches a client only through a request that passed the check.
  Repeating the refused calls would also have worked, but needs a loop with its own end condition.
- **Test:** `CoordinatorFailoverTest.statementOutlastsLateRenewalOfLease`. `SubmissionOutcomeTest.plansJobWhileResumedJobsRunTheirChecks` now goes through a client.
