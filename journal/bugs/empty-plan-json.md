# An empty serialized plan counted as success

- **Found by:** An independent tester (a model), working on the planner.
- **Symptom:** With a `BIT` or `BIGNUM` constant, every input column was published as NULL, and forbidden functions passed.
- **Cause:** `json_serialize_plan` returns an empty string for a constant that is not UTF-8, which `PlanJson` read as a plan without
  operators.
- **Fix:** An empty result is an error. Such a literal is refused with its equivalent cast; where only the optimized plan is empty, all
  columns are read.
- **Test:** `GuardRefusalsTest`, the cases with `BIT` and `BIGNUM`.
