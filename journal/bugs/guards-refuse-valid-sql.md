# Guards refused SQL that 0.2.0 ran

**Found by** an independent tester (a model) of the query guards.

**Symptom.** `ts.date_add(duration)` was refused, as was a `LIMIT` in a recursive term beside an unrelated CTE with a `UNION`.

**Cause.** The parser stores a chained call's first argument as a schema name, and the `LIMIT` refusal ignored which CTEs the term reads.

**Fix.** The chained call becomes an ordinary one, and the refusal follows the names of CTEs.

**Test.** `OperandTypeGuardsTest`; `GuardScopeTest.refusesDefect` still passes.
