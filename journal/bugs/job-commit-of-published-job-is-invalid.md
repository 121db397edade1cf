# `job commit` of a published job exited as invalid input

- **Found by:** an independent tester (a model) of the fixes of catalogs and inputs.
- **Symptom:** The catalog applied a commit, lost its response and then answered 401. `job commit`, which the error recommends, exited with code 2, as in release 0.2.0.
- **Cause:** [An earlier fix](published-job-exits-as-invalid.md) compared the failure with the stored state only in the coordinator.
- **Fix:** Both use `LoadFailureClassifier`, so `job commit` exits with code 5.
- **Test:** `CatalogCommitTest` failed without the fix. It also checks that an OPEN job still exits with code 2.
