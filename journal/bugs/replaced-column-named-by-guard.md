# A replaced column was named by the text of a guard

**Found by** an independent tester (a model) of the query fixes. It was a regression of [the fix of lost replacements](columns-replacement-lost.md).

**Symptom.** `CAST(COLUMNS(* REPLACE (trim(weight) AS weight)) AS DECIMAL(10, 2))` published a column whose name was a `CASE` of 218 characters.

**Cause.** DuckDB names a computed replacement by the text of the whole item, and the guards give no alias to an item with a star.

**Fix.** `ColumnsExpander` gives it the name that DuckDB gives the original item, also if all columns have one type.

**Test.** `ReplacedColumnNameTest`. Without the fix, the name had the `CASE`.
