# A copied table's former name hid an input from a job's check

- **Found by:** an independent tester (a model), retesting the recovery fixes.
- **Symptom:** A `--check` that compared an input with `t` read the new version instead, and passed.
- **Cause:** `copy` recorded the old name if a stored check had it as a substring, and that name preceded inputs in every check.
- **Fix:** The name is recorded only as a whole identifier. It precedes an input only in a stored check, where it meant the table before the copy. A job that adds or changes a stored check is refused if that check reads a name that is both.
- **Test:** `InspectionTest.formerNameHidesNoInputFromCheckOfJob`, `StoredChecksTest.copyRecordsNoNameThatIsPartOfAnotherIdentifier`.
