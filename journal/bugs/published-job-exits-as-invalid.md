# A published job exited as invalid input

- **Found by:** an independent tester (a model), retesting the fixes of catalogs and inputs.
- **Symptom:** The coordinator died after the catalog had applied its commit, and the catalog refused the successor with 401. `run` exited with code 2.
- **Cause:** `ManagedJob` reported the failure to load or open a job without regard to its stored state.
- **Fix:** That failure is `OUTCOME_UNKNOWN` if the state has the same options and is `COMMITTING`, or is `COMMITTED` while the head is unreadable.
- **Test:** Both cases of `UnknownOutcomeTest.resendOfPublishedJobHasUnknownOutcomeWhileCatalogRefusesToken` failed without the fix.
