# The error for invalid JSON named no column

**Found by** an independent tester (a model).

**Cause.** Computed text was cast to `JSON` without the check that stored text gets, so the error was DuckDB's.

**Fix.** Both get the check. A literal in a `VALUES` list is still only cast, and its error quotes it.

**Test.** `AssignmentTest.namesJsonColumnOfComputedText`.
