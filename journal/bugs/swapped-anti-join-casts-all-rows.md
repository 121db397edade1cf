# An anti join of a small left side cast excluded rows

- **Found by:** an independent tester (a model).
- **Symptom:** `a ANTI JOIN b ON a.k = b.k AND a.unit = 's' AND a.code::INT > 50` failed on the code of a row with another unit, if `a` was far smaller than `b`.
- **Cause:** The planner swaps such a join, and prints it as `RIGHT_ANTI`. DuckDB keeps a condition on the preserved side of an `ANTI` join as a residual predicate. In a written
  `RIGHT_ANTI` join it takes the comparison for a join condition, and computes its operands for every row.
- **Tried and failed:** Keeping each condition that can fail residual, as DuckDB's plan of the user's query does. Another tester (a model) showed that `strftime(a.created, ...) = '2024-01-02'`
  was then tested for each pair: 13 s in place of 0.2 s for 20,000 by 1,000,000 rows.
- **Fix:** The comparison stays a key, under a `CASE` of that side's conditions that cannot fail.
- **Still open:** A row that only the other side excludes is still cast (`known-issues/small_anti_join_casts_excluded_row.py`).
- **Test:** `JoinRewriteTest.antiJoinEvaluatesNoConditionForAnExcludedRow`.
