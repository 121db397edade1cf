# A long IN list under an unknown guard was compared value by value

- **Found by:** an independent tester (a model).
- **Symptom:** `depot IN (SELECT ...) OR amount + depot IN (5,000 values)` took 30 CPU seconds for 10 million rows.
- **Cause:** A long list becomes a join, which computes its operand for every row. An operand that can fail needs copies of its guards, and a subquery or a call has none that can be copied.
- **Fix:** The join gets `TRY(operand)`, or `TRY_CAST` for an outermost cast. If its result is NULL, the operand is evaluated again in the list's position. So it fails for exactly the rows that reach it. The query now takes 2 CPU seconds.
- **Cost:** `TRY` takes microseconds for a row that fails. So an operand that can fail for many rows, such as `strptime` or arithmetic on a cast, still keeps its list in such a position.
- **Test:** `RewritePipelineTest.shortensConditionalInLists` and `shortenedInListFailsForARowThatReachesIt`.
