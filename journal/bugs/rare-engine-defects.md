# The unnamed rare defects of DuckDB

**Found by** the developers (models), who ran 531 SQL test files that changed after DuckDB 2.0.1 and mention the types in question.

**Symptom.** `ends_with` and `list(DISTINCT)` ignored a collation, and a sum of `UHUGEINT` was rounded.

**Cause.** Defects of DuckDB, which docs/engine.md listed without examples.

**Fix.** `PlanRefusals` refuses these with an equivalent. The others are now named in docs/engine.md, and no guard was tried for them. Those
of signed zeros depend on the values, so a refusal would hit every join on a `DOUBLE`.

**Test.** `GuardScopeTest.refusesDefect`.

**Failed attempt.** A refusal of bound casts between `BIGNUM` and floating-point types missed `id::BIGNUM // 7::BIGNUM`, and was removed.
The cause was not found; DuckDB cannot serialize some plans with a `BIGNUM` constant.
