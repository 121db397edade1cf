# A list or struct function let a stored value be rounded

**Found by** an independent tester (a model).

**Symptom.** `[item.amount FOR item IN items]`, a slice, `list_filter` and `list_last` rounded 10.25 to 10.3 on assignment, and stored the code `8471.3` as `8471.30`. `items[1].amount` did neither.

**Cause.** `OriginTracer` took every function outside a short list for a computation, and did not enter lambdas.

**Fix.** It follows the body of a transform or filter, and the functions that slice, concatenate, sort or select from a list, extend a struct, or convert between maps and lists.
`list_reduce` and `invoke` count as computations. Taking every unknown function for a selection was rejected: retyping needs the field from which each part comes, and `abs` or `round` also return their operand's type.

**Test.** `InferredTypeTest.valueStaysStoredThroughNestedFunction` and `lambdaComputesValueFromNumbers`.
