# COLUMNS with a qualified EXCLUDE was refused

**Found by** an independent tester (a model) of the query fixes.

**Symptom.** `CAST(COLUMNS(* EXCLUDE (y.id) REPLACE (...)) AS DECIMAL)` over a join failed with "Ambiguous reference".

**Cause.** `ColumnsExpander` wrote the other table's `id` without a qualifier. **Fix.** That column keeps its star, which excludes all others.

**Test.** `ReplacedColumnNameTest.excludesAQualifiedColumnOfAJoin`, which had that error without the fix.
