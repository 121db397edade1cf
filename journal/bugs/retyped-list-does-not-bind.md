# A list that was read as text did not bind beside constant numbers

**Found by** an independent tester (a model).

**Symptom.** An `INSERT` of `flatten([prices, [0.125]])` into a `VARCHAR[]` was refused with DuckDB's "Cannot deduce template type", which names no option.

**Cause.** `TextRetyper` read `prices` as text because it is assigned to text. `OriginTracer` does not report that a list needs one type for its elements, so no conflict was seen.

**Fix.** `TextRetyper` binds the statement with its new types. If that fails, each value whose new type is the cause counts as used in its inferred type. As with any other such use, the
statement runs if that type prints the sample unchanged, and is otherwise refused with the option. `1.5` beside `2.25` is thus still refused, because it would be stored as `1.50`.

Reporting the elements of a list as compared was rejected by reading: it would refuse `[code, '0']`, which keeps the file's characters. The chosen rule changes only statements that did not bind.

**Test.** `InferredTypeTest.listBesideConstantNumberKeepsItsTypeOrNamesOption`.
