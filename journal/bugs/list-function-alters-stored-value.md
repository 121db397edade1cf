# A list or struct function let a stored value be rounded

**Found by** an independent tester (a model).

**Symptom.** `[item.amount FOR item IN items]`, a slice, `list_filter` and `list_last` rounded 10.25 to 10.3 on assignment, and stored the code `8471.3` as `8471.30`. `items[1].amount` did neither.

**Cause.** `OriginTracer` took every function outside a short list for a computation, and did not enter lambdas.

**Fix.** It follows the body of a transform or filter, and the functions that slice, concatenate, sort or select from a list, extend a struct, or convert between maps and lists.
`list_reduce` and `invoke` count as computations. Taking every unknown function for a selection was rejected: retyping needs the field from which each part comes, and `abs` or `round` also return their operand's type.

**Regression.** An independent tester (a model) found that `[x::VARCHAR FOR x IN times]` then stored other text by `INSERT` than by `CREATE TABLE AS`. The tracer told an explicit cast by its location, and the plan has none in a lambda.
It now binds a copy of the query in which each cast of a column passes through a struct with a reserved field. That also shows a cast that DuckDB drops. Taking every cast in a lambda for explicit was rejected: `coalesce(x.amount, 0.125)` would round a stored value.

**Test.** `InferredTypeTest.valueStaysStoredThroughNestedFunction`, `lambdaComputesValueFromNumbers` and `castInLambdaIsComputed`.
