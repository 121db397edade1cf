# A delete failed on an operand that its condition skips

**Found by** an independent tester (a model) of the core.

**Symptom.** `delete --where "s <> 'x' AND s::INT = 0"` found its files, and then failed to cast `'x'` in the rewrite. Nothing was published.

**Cause.** DuckDB short-circuits `AND` and `OR` in a filter, but not below the rewrite's `IS NOT TRUE`. **Fix.** The rewrite tests the condition in a `CASE`.
SQL defines no order of evaluation, so a cast that is written before its guard can still fail.

**Test.** `CorrectionSafetyTest.rewriteSkipsOperandThatTheSearchSkips`. Without the fix, both cases had a conversion error.
