# An implicit cast rounded nanoseconds

**Found by** an independent tester (a model) of the query guards.

**Symptom.** `ns - DATE` rounded the timestamp to microseconds, where an explicit cast truncates it.

**Cause.** `NanosecondGuard` knew only a list of function names.

**Fix.** It also truncates each argument of a function or arithmetic operator that the bound plan casts to microseconds.

**Test.** `OperandTypeGuardsTest`.
