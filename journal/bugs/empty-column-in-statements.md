# An empty column or field got no type in INSERT and MERGE

**Found by** an independent tester (a model).

**Symptom.** `INSERT ... SELECT year(d) FROM feed` was refused on a night when `d` was empty, and so was a `MERGE` of a nested field that
was always null.

**Cause.** `INSERT` was lowered over the inputs without their fallback types, and the fallback looked only at whole columns.

**Fix.** Every statement is lowered over the same sources, and the fallback fills untyped fields at any depth.

**Test.** `AssignmentTest.emptyColumnAndFieldTakeTypesOfPreviousJob`.
