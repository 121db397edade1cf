# A long `IN` list was evaluated for rows that `CASE` excluded

- **Found by:** an independent tester (a model).
- **Symptom:** `CASE WHEN kind = 'numeric' THEN code::INTEGER IN (...) END` failed with 1,000 values, but not with 999.
- **Cause:** The list became a subquery, whose join computes the operand for every row.
- **Fix:** A list below `CASE`, `OR` or a call stays a list, unless its operand is a column. Cost: such a list is planned as slowly as before that
  rule existed.
- **Test:** `RewritePipelineTest.shortensLongInLists`.
