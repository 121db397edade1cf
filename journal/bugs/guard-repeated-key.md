# A guard rewrote a grouping key, but not its repetition

- **Found by** an independent tester (a model), retesting queries.
- **Symptom:** `SELECT price::DECIMAL(9, 2) * count(*) ... GROUP BY price::DECIMAL(9, 2)` over text was refused. With grouping sets, a subtotal had a value for NULL. No release had this.
- **Cause:** an implicit cast has the location of its operand, so `BoundPlan.matchExpressions` took the repetition for an expression that was bound on its own.
- **Fix:** a cast of a reference with the key's type counts as a repetition, for every guard that matches by location. Type names are compared without case.
- **Test:** `GuardScopeTest.keepsCorrectRows`, also for `TIMESTAMPTZ` casts and `least` of intervals.
