# A subscript of an unnamed struct compared text

**Found by** an independent tester (a model), in the [fix of unnamed structs](unnamed-struct-rounds-value.md).

**Symptom.** With the CSV codes 9, 100 and 20 going to a `VARCHAR` column, `ORDER BY pair[1] DESC LIMIT 1` over `(code, id) AS pair` inserted 9.
A stored 10.25 that passed through `pair[1]` was also rounded without a check, as before that fix. Comparing neighbouring statements showed that
`s['code']` of a named struct, and `arg_max({'code': code}, id, 1)[1].code`, had been sorted as text before it too.

**Cause.** DuckDB binds `pair[1]` to `array_extract`, which `OriginTracer` took for the element of a list. The origin lay in a field, so it was dropped, and the sort was not seen.

**Fix.** The container's type decides which child an extraction returns, whatever its function. An extraction with an unknown key, and an origin that lies in no child
of its container, count as uses of the inferred type.

**Test.** `AssignmentTest.subscriptOfStructComparesNumbers` and `checksStoredValueInUnnamedStruct`.
