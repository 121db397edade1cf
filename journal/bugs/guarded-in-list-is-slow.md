# A long IN list under an unknown guard was compared value by value

- **Found by:** an independent tester (a model).
- **Symptom:** `depot IN (SELECT ...) OR amount + depot IN (5,000 values)` took 30 CPU seconds for 10 million rows.
- **Cause:** A long list becomes a join, which computes its operand for every row. An operand that can fail needs copies of its guards, and a subquery or a call has none that can be copied.
- **Fix:** If only an outermost cast can fail, the join gets `TRY_CAST`. If its result is NULL, the cast is evaluated again in the list's position. So it fails for exactly the rows that reach it.
- **Tried and failed** (1f6a1bd9, removed): `TRY(operand)` for arithmetic, which took the query above to 2 CPU seconds. `TRY` takes microseconds for a row that fails, and another tester (a model)
  had a guard that excluded 2 million overflowing rows: 22 CPU seconds in place of 7. So arithmetic and functions such as `strptime` keep their list in such a position.
- **Test:** `RewritePipelineTest.shortensConditionalInLists` and `shortenedInListFailsForARowThatReachesIt`.
