# MERGE with a star swapped columns

**Found by** an independent tester (a model).

**Symptom.** `UPDATE SET *` and `INSERT *` match by position in DuckDB and by name in Spark, so SQL from Spark swapped columns of one type.
The manual only warned of it.

**Cause.** The statement has two readings, and one was chosen.

**Fix.** It is refused if a source column has the name of a table column at another position, unless it says `BY NAME` or `BY POSITION`.
Matching by name was rejected, because it would silently change programs that follow the manual.

**Test.** `AssignmentTest.refusesAllColumnsInAnotherOrderAndDroppedFieldOfLiteral`.
