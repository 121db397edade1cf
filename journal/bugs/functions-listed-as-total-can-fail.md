# Functions that were listed as total could fail

- **Found by:** an independent tester (a model), before a release.
- **Symptom:** `WHERE make_timestamp(closed_us) > due` above a deduplication and a join stopped with "Timestamp microseconds out of range", although only outranked rows had such a value.
- **Cause:** `ExpressionFailures` listed `make_timestamp` and `epoch_us` as unable to fail, for the sake of one expression of `UtcRewriter`. The first fails for the largest BIGINT, and the second for a distant DATE.
  An audit of the list found one more: `%` was accepted with any constant divisor, including zero.
- **Fix:** The plan that evaluated outranked rows [is gone](../busy-stages.md#the-deferred-deduplication-was-removed). The two functions are unlisted, except in that expression, where they fail only if its cast does.
  `%` needs a nonzero literal. Implicit casts, and other constant arguments that are invalid for every row, are still not examined.
- **Test:** `ExpressionFailuresTest` evaluates each listed function on the extreme values of each type that it accepts. `HotKeyTest.keyOfAPreservedSideHasConditionThatCannotFail` covers the two exceptions.
