# A column that the planner thought unread was NULL

**Found by** independent testers (models) of the planner and of corrections, as the second half of two other bugs.

**Symptom.** When the analysis missed a column, a batch read NULL for it. A query published NULL in every column, and a `delete` emptied a table.

**Cause.** `InputViews.formatSelect` filled the columns that a stage does not fetch with NULL.

**Fix.** They are a cast that fails when it is evaluated, and names the column. Only the columns whose pages a compaction copies past the
query are still NULL. `TRY(...)` can hide the failure, so this is a second defence beside a right analysis.

**Failed first.** Beside a recursive CTE, DuckDB computes every column of a view, so a valid query in `ConstructsTest` failed on a column that
it does not use. The columns of an undivided query now come from a plan over views, as in the batch.

**Test.** `InputViewsTest`.
