# `run` stored invalid text in a nested JSON field

**Found by** an independent tester (a model).

**Symptom.** An append stored `on time` in a field that was declared `JSON`, and later `->>` failed.

**Cause.** `JsonColumns.convertResult` converted only whole columns, because a cast to the column's type would round values and drop the new fields that `run` adds.

**Fix.** It converts to the result's own type, with `JSON` at each declared position.

**Test.** `TableTypesTest.appendConvertsNestedFieldsThatWereDeclaredJson`.
