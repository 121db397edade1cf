# A condition on a nanosecond instant took minutes to plan

**Found by** a timeout of `CorrectionTest.lastNanosecondOfYearStaysInThatYear`, and by an independent tester (a model) of the last fixes. No release had it.

**Symptom.** `delete --where "z::DATE = '2026-12-31'"` on a `timestamptz_ns` column planned for ten minutes.

**Cause.** `CorrectionPlanner` gave the query planner a condition that the guards had already rewritten. The truncation of a cast copies its
operand and contains another cast, so the second pass multiplied the expression.

**Fix.** The planner gets the user's text, which passes the guards once.

**Test.** That test, which took 614 s before and 1.3 s after.
