# A stored check was told that a warehouse table does not exist

- **Found by:** an independent tester (a model).
- **Symptom:** `ALTER TABLE billing.lines SET ('stagewrite.check.x' = 'FROM billing.lines ...')` failed with DuckDB's `schema "billing" does not exist`. So did a macro.
- **Cause:** Only a job's own checks pass the resolver of warehouse names.
- **Fix:** The refusal names the table, view or macro, and what a stored check can read.
- **Rejected:** Resolving the names. A stored check moves with its table, and binds writers that have another warehouse or none. A replaced view or macro would also change it without a commit.
- **Regression:** The first fix took the self-reference of a recursive CTE for a warehouse table. An independent tester (a model) found it. The refusal now uses the resolver's own scoping.
- **Tests:** `TableConstraintTest.storedCheckWithAWarehouseNameIsRefusedWithItsScope` and `recursiveCteOfAStoredCheckHidesAWarehouseTable`.
