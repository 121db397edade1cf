# A stored check did not find its table after a copy to another name

Found by an independent tester (a model), testing the leads of earlier tests. It refused every job, or tested an input of the old
name.

**Cause.** A check names its table by the last segment of the location.

**Fix.** `copy` records the old name in the table property `stagewrite.former-names` if a check contains it, and in stored checks that name stays
bound to the table.

**Test.** `StoredChecksTest.copyRecordsNameThatChecksUse`, and `InspectionTest.storedCheckFindsCopyUnderAnotherName`.
