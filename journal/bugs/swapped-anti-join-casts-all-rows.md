# An anti join of a small left side cast excluded rows

- **Found by:** an independent tester (a model).
- **Symptom:** `a ANTI JOIN b ON a.k = b.k AND a.unit = 's' AND a.code::INT > 50` failed on the code of a row with another unit, if `a` was far smaller than `b`.
- **Cause:** The planner swaps such a join, and prints it as `RIGHT_ANTI`. DuckDB keeps a condition on the preserved side of an `ANTI` join as a residual predicate. In a written
  `RIGHT_ANTI` join it takes the comparison for a join condition, and computes its operands for every row.
- **Fix:** `SqlPrinter` puts such a condition into `coalesce` if it can fail, so it stays residual, as in DuckDB's plan of the user's query.
- **Cost:** An equality such as `sqrt(a.x) = 3` is no longer a hash key of that join, and is tested for each pair.
- **Test:** `JoinRewriteTest.antiJoinEvaluatesNoConditionForAnExcludedRow`.
