# A long `IN` list was evaluated for rows that `CASE` excluded

- **Found by:** an independent tester (a model).
- **Symptom:** `CASE WHEN kind = 'numeric' THEN code::INTEGER IN (...) END` failed with 1,000 values, but not with 999.
- **Cause:** The list became a subquery, whose join computes the operand for every row.
- **Fix:** The operand is wrapped in a `CASE` with the conditions that precede it in `CASE`, `if`, `coalesce`, `AND` and `OR`. Cost: those are evaluated
  twice. If they cannot be copied, the list stays, unless its operand cannot fail. The first fix kept every such list whose operand was no column, and the
  tester showed that `kind = 1 OR lower(code) IN (...)` then took time for each row and value.
- **Test:** `RewritePipelineTest.shortensConditionalInLists`.
