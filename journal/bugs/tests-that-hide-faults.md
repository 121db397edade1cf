# Tests that could hide a fault

- **Found by:** a review of the tests' history.
- **Symptom:** The promise checker accepted a changed file for any rewrite, any larger row count and any order. Progress was summed over all tables, so a table that stalled for 244 s passed. The simulations ran few seeds, and the test of random deduplications had been deleted.
- **Fix:** `TableChecker` verifies the order within files, bounds a rewrite's row count, and accepts a missing base file only after a concurrent replacement. In `PromisesTest`, every table must commit after each fault. `ClusterSimulationTest` and `TableDamageTest` run more seeds, and `RandomDeduplicationTest` is back.
- **Open:** The checker skips the conflict rule for a plan that a restart request follows, and `PromisesTest` has no Spark writer.
- **Test:** `HistoryCheckerTest`.

**Changed tests.** An independent reviewer (a model) read the 25 test files of 0.2.0 that had lost lines, and found four cases missing, which were added again:
`INT96` without a footer key in `ScanPropertyTest`, a complete but uncommitted upload in `BodyMaintenanceTest` (now of 1.2 MB), the unchanged objects after
`acceptPointer` in `TableRepairerTest`, and a paused driver whose rerun has another query in `ConnectorTest`.
