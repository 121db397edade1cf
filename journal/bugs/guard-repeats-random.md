# A guard evaluated random() several times for one row

- **Found by:** An independent tester (a model), working on the planner.
- **Symptom:** `date_trunc('hour', t + a random interval)` outside UTC gave times that are not whole hours.
- **Cause:** Templates repeat their operands.
- **Fix:** `TreeEditor.createExpression`, which every guard uses, passes a repeated volatile operand through a lambda.
- **Test:** `GuardRewritesTest`, the cases with `random()` in an interval.
