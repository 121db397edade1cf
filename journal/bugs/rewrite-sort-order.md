# Rewritten files ignored a nested or new sort order

- **Found by:** an independent tester (a model), on corrections and catalog tables.
- **Symptom:** A compaction and an upsert wrote unsorted files.
- **Cause:** The order came from the head, and ended at the first nested column.
- **Fix:** It comes from the job, and includes the fields of structs.
- **Test:** `CorrectionSafetyTest.rewriteFollowsNestedSortOrderThatItsJobSets`.
