# Rules evaluated `random()` or a sample twice

- **Found by:** an independent tester (a model).
- **Symptom:** `round(avg(amount) FILTER (WHERE random() < 0.1), 2)` of equal amounts varied by 15%. A quotient of a sampled subquery differed from
  its rounding. A `random()` condition beside `COLUMNS` was repeated for each column.
- **Cause:** Formulas copied an aggregate into a sum and a count, and a column into its fraction. `Expressions.isVolatile` did not know samples.
- **Fix:** `RewriteRule.applyRules` refuses a rule that increases the number of volatile calls and samples. Exact arithmetic treats a volatile
  aggregate, key or column as a floating-point input. Computing the value once in a projection below was rejected, because no such projection exists
  above a join. Cost: an interpolated quantile of decimals with `random()` in its call is refused.
- **Test:** `exact_arithmetic.sql`.
