# A join's key threw an exception for each row

- **Found by:** an independent tester (a model), before a release.
- **Symptom:** `LEFT JOIN fees f ON f.kind = a.kind AND a.kind = 1 AND a.value::INTEGER > 500` over 5 million rows exceeded 30 s. Release 0.4.0 took 2 s.
- **Cause:** The [key for a preserved side](preserved-side-condition-is-quadratic.md) ran its conditions under `TRY` for every row, and `TRY` is slow for a row that fails.
- **Fix:** The key tests each cast with `TRY_CAST` first, and omits a condition that can fail elsewhere (`ExpressionFailures`). A row whose cast fails is still paired, so
  the error of a row with a partner remains. Replacing the cast by `TRY_CAST` would have hidden that error, and omitting all casts would have lost the implicit ones.
  The job takes 2.7 s. Cost: a condition with arithmetic or an unlisted function is tested for each pair, as in 0.4.0.
- **Test:** `HotKeyTest.evaluatesOnlyValidCastsInTheKeyOfAPreservedSide`.
