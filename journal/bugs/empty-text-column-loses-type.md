# A column without values changes a table's type

**Found by** an independent tester (a model). **Open:** a fix was undone.

**Symptom.** On a night without any `due_on`, an overwrite gives `due_on + 30` the type `int`, and a check with `year(due_on)` is refused.

**Cause.** The previous job's types are tried only after the query is refused, and `NULL + 30` binds. Checks never get them.

**Tried.** In commit 1f070a80, an overwrite tried the previous job's types first, and a check saw the types that its job had planned. A second tester showed:

- After a night of integer codes, `coalesce(code, 'none')` was planned with `BIGINT`, and failed in its batch, where nothing can fall back.
- After an `INSERT` of integers, `CREATE OR REPLACE TABLE` turned the table's `DECIMAL(18,2)` into `BIGINT`.
- One `DELETE` hid the previous job, so the type was `int` again.

Taking the previous types only where they keep the table's types would remove the second, but not the first, whose table has `BIGINT`. A failed load is worse
than the wrong type of a column of NULLs, which the next overwrite with values corrects.

**Test.** `known-issues/empty_text_column_loses_type.py`. `TableTypesTest.overwriteReplacesEmptyColumnOfFormerIntegersWithText` holds a later fix to the first case.
