# The table `"Events"` captured `events.id`

- **Found by:** an independent tester (a model).
- **Symptom:** `DELETE FROM events WHERE EXISTS (FROM "Events" WHERE "Events".id = events.id)` deleted every row.
- **Cause:** They are two tables of the warehouse, but each keeps its name as its alias, and DuckDB compares aliases without their case.
- **Fix:** `TableReferences` refuses a column whose qualifier spells one of these tables while the other is the nearest in scope. Aliases avoid the refusal.
- **Test:** `NameScopeTest.refusesQualifierThatTableOfAnotherCaseWouldCapture`, and its `"Parts"` cases that still run.
