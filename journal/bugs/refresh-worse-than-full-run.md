# A refresh could be far slower than a full run, or fail

- **Found by:** an independent tester (a model).
- **Symptom:** A refresh of a window over a join of two aggregates did not end in 30 s, nor did the planning of 16 full joins in 45 s. A refresh failed on a damaged
  file that its input had replaced. The reason for the full run of a `ROLLUP` named ties.
- **Cause:** A skeleton dropped the aggregates and joined their input rows. Each outer join repeats a side's skeleton. Only a removed file's existence was tested.
  The merge of a `ROLLUP`'s states counted as a choice among rows.
- **Fix:** A skeleton's join has distinct sides wherever it omits an operator or a predicate. `PlanningBudget` ends planning at 3,000 operators in a tree, or 500,000
  in all trees, and the run is then full. The planner verifies the checksums of removed files of up to 64 MB in all, which costs reading them. The
  reason names grouping sets.
- **Still open:** With more removed bytes, a damaged file still fails the refresh; that needs a job that is planned again after it failed.
- **Second fix:** Two sides that windows deduplicate have all versions of a key in their skeletons. `ExtraPairs` finds a join that needs such values of both sides, and the plan then
  counts as dearer than a full run. Another key column or a full run is chosen; `--incremental=required` still refreshes. One such side is left alone, because facts that are joined to a deduplicated dimension are ordinary.
- **Test:** `RefreshGrowthTest`. The refreshes were not timed at two sizes.
