# Guards missed the first argument of a chained call

**Found by** an independent tester (a model) of the query guards.

**Symptom.** `n.year()` of the last nanosecond of 2026 was 2027. Four nested date functions gave 7 MB of SQL, or exhausted the heap.

**Cause.** The parser stores `n` as a schema name, and only two guards restored it. DuckDB itself reads `t.s.n.year()` as `t.n.year()`.
The template of `NanosecondGuard` repeats its operand 14 times, and was applied at each level.

**Fix.** `ChainedCalls` makes every such call an ordinary one before the guards run. `NanosecondGuard` skips an operand that is itself a
date function or a cast, and passes a large one to a lambda.

**Test.** `OperandTypeGuardsTest`; without the fix, it ended with an `OutOfMemoryError`.
