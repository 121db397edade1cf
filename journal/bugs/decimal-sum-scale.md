# A decimal sum lost its scale in a local query

- **Found by:** An independent tester (a model), working on the engine.
- **Symptom:** A `DECIMAL(15, 2)` sum over joins of limited relations was 50000.00 for 500.00, in `query` and checks.
- **Cause:** `statistics_propagation` chooses an integer sum, and `partial_aggregate_pushdown` finalizes it without the scale.
- **Fix:** Neither is in `Optimizers.ALLOWED`.
- **Test:** `OptimizerDefectsTest.decimalSumOverLimitedJoinsKeepsItsScale`.
