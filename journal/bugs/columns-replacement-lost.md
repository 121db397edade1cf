# An expanded COLUMNS lost its REPLACE

**Found by** an independent tester (a model) of the query guards; `RENAME` by the developers (models).

**Symptom.** `COLUMNS(* REPLACE (id * 2 AS id))::DECIMAL(4, 2)` published `id`. A `RENAME` that exchanged two names exchanged their values.

**Cause.** `ColumnsExpander` replaced the star by references to the names that a probe returned.

**Fix.** A replaced column keeps the star, which excludes the other columns. The probe omits `RENAME`, which DuckDB ignores below an expression.

**Test.** `OperandTypeGuardsTest`; without the fix, it returned 1.00 for 2.00.

**Open.** A guarded cast of `COLUMNS(struct.*)`, of equal names in joined tables, or in the `ON` of `UNPIVOT` is refused.
