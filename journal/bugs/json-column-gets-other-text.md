# A column that was declared JSON got other text

**Found by** an independent tester (a model).

**Symptom.** An object of a JSON feed was stored as `{'note': on time}`, and every later `->>` failed.

**Cause.** Iceberg has no JSON type, so `CREATE TABLE` forgot the declaration, and `INSERT` cast the struct to `VARCHAR`.

**Fix.** A table property for each such field records the declaration, and follows `RENAME` and `DROP`. Assignments convert to JSON, and a
feed's value keeps its original text. Refusing the declaration was rejected, because the manual allowed it. Field ids in place of names
would not survive `SHOW CREATE TABLE`. A table of an earlier release gets the property with `ALTER TABLE ... SET`.

**Test.** `AssignmentTest.columnThatWasDeclaredJsonGetsOnlyJson`.
