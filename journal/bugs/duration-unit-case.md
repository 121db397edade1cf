# --older-than 1M meant one minute

Found by an independent tester (a model), testing everyday use. `gc` then deleted the history.

**Cause.** Durations were converted to lower case, as sizes are.

**Fix.** Duration units must be lower case.

**Test.** `UnitsTest.refusesAmbiguousNegativeAndHugeQuantities`.
