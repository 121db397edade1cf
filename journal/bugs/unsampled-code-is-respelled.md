# A code outside the sample was respelled

**Found by** an independent tester (a model).

**Symptom.** A column of plain integers was assigned to text and also sorted. A row outside the sample had `12E3`, and `12000` was stored.

**Cause.** Such a column keeps its inferred type if that prints the sample unchanged. Nothing held the other rows to that.

**Fix.** The plan lists those columns and fields in `canonicalPaths`, and a worker fails on a value that its type would respell. A sample with that value is
refused too, so the outcome no longer depends on the sample. Only those columns pay for the test, one regular expression for each value.

**Test.** `AssignmentTest.refusesUnsampledValueThatItsTypeWouldRespell`.
