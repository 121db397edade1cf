# A guard rewrote COLUMNS for one of its types

**Found by** an independent tester (a model) of the query guards.

**Symptom.** Outside UTC, `COLUMNS(...)::TIMESTAMP` over a nanosecond instant and a local timestamp shifted the local one.

**Cause.** A typed guard rewrites the one parsed expression, which DuckDB then repeats for each column.

**Fix.** `ColumnsExpander` repeats the expression first, if a typed guard matches it and its columns have several types.

**Test.** `OperandTypeGuardsTest`.

**Cost.** Two more bindings of a query with `COLUMNS`, and up to two for each guarded `COLUMNS`. Equal column names of joined tables are
ambiguous once expanded.
