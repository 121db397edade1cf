# An unnamed struct hid a stored value from its check

**Found by** an independent tester (a model).

**Symptom.** `INSERT INTO t SELECT (id, amount)` stored 10.25 as 10.3, where `{'id': id, 'amount': amount}` failed.

**Cause.** `OriginTracer` took `row` for a computation, and `SqlType` knows no fields of a `TUPLE`.

**Fix.** The tracer names a tuple's fields by index, and renames them at an implicit cast to a struct. `ValueConversion` checks them by index. Equalities of
tuples are now examined field by field, so `(a, b) = (c, d)` treats inferred types as two comparisons do.

**Test.** `AssignmentTest.checksStoredValueInUnnamedStruct` and `unnamedStructKeepsTextAndRoundsComputedValue`.
