# A column as the default of `lag` was rounded

- **Partly open.**
- **Found by:** an independent tester (a model).
- **Symptom:** `lag(reading, 1, opening)` returned 10 for the `DECIMAL` 10.25 if `reading` was an integer, although such a query must be refused.
- **Cause:** `ImplicitCastRefusals` recognized an implicit cast by having the location of its operand, but a bound column, aggregate or subquery has none.
- **Fix:** For those it tests the type of the written default.
- **Tried and failed:** Taking every cast without the location of a written one for implicit refused the alias of `opening::INTEGER`, and `cast_to_type`.
- **Still open:** A quotient or another `DOUBLE` as such a default, or in a recursive term with an integer anchor, is rounded as in DuckDB. Refusing it by type would also refuse
  `n / 2` of an even number and `floor(x / 2)`, which lose nothing, so a fix needs a test of each value. `known-issues/integer_anchor_rounds_quotient.py` shows it.
- **Test:** The `lag` and `lead` cases of `exact_arithmetic.sql`.
