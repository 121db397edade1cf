# A column without values changes a table's type

**Found by** an independent tester (a model).

**Symptom.** On a night without any `due_on`, an overwrite gives `due_on + 30` the type `int`, and a check with `year(due_on)` is refused.

**Cause.** The previous job's types are tried only after the query is refused, and `NULL + 30` binds. Checks never get them.

**Tried.** In commit 1f070a80, an overwrite tried the previous job's types first, and a check saw the types that its job had planned. A second tester showed:

- After a night of integer codes, `coalesce(code, 'none')` was planned with `BIGINT`, and failed in its batch, where nothing can fall back.
- After an `INSERT` of integers, `CREATE OR REPLACE TABLE` turned the table's `DECIMAL(18,2)` into `BIGINT`.
- One `DELETE` hid the previous job, so the type was `int` again.

**Fix.** `EmptyColumnTypes` gives a column its previous type only if the job is refused without it, or would change a table's column to another type than text. It starts from all
previous types, and drops each one without which the plan is no worse. So `code` stays untyped beside a typed `due_on`. It drops them by bisection: one pass
for each column took 37 s for 300 empty columns, as an independent tester (a model) found. While the job is refused, a group whose omission leaves the error unchanged is not divided.
The previous job is the latest with that input among 100 versions, and a check gets the types of its job's plan.

**Test.** `TableTypesTest.overwriteAndCheckUseTypeOfPreviousJobForEmptyColumn`, `overwriteReplacesEmptyColumnOfFormerIntegersWithText` and `wideInputIsNotPlannedForEachEmptyColumn`, and `InferredTypeTest.emptyColumnKeepsTypeOfTableAfterDelete`.
