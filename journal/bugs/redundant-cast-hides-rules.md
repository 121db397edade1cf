# A redundant cast hid an expression from the rewrite rules

**Found by** an independent tester (a model).

**Symptom.** `UPDATE` and `MERGE` stored other values than `SELECT` gave: `AT TIME ZONE` with `UTC+05:30` was 30 minutes off, a wildcard lookup and a cast to a map rounded JSON numbers, and `j['0']` was NULL.
`SET amount = CAST(text AS DECIMAL(18,2))` was refused for a column of that type.

**Cause.** Both statements cast each value to its column. DuckDB drops a cast to the operand's own type, and gives the operand the cast's location. So a rule got the cast in place of
its operand, and skipped it, or rewrote the outer of two equal casts.

**Fix.** `BoundForms` moves the bound form of a dropped cast back to the operand, for every rule.

**Also.** The check of a stored text on its way to `TIMESTAMPTZ` lies in a generated lambda, which no rule edits, so it lost the minutes of `UTC+05:30`. So did the implicit cast in a comparison. Both now replace the prefix.

**Regression.** An independent tester (a model) found that such a comparison was refused as a `GROUP BY` expression, and so was the implicit cast of a struct with JSON. The plan locates only the key,
so the select item was not rewritten with it. `BoundForms.matchCastOperands` also finds the operand in each copy of its parent.

**Test.** `AssignmentTest.everyStatementAppliesRulesToItsValue` and `implicitCastIsGuardedInEachCopyOfKey`, and the casts in `JsonNumberGuardTest`.
