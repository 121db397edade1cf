# A correlated last() of a sorted CTE is slow

**Open.** **Found by** an independent tester (a model) of the query fixes.

**Symptom.** `query` takes over 25 s for 10,000 rows. With 0.2.0, the whole script takes 3 s.

**Likely cause.** [An earlier fix](bug-last-returns-first-tie.md) collects and sorts all rows of the subquery, and takes the last element.

No fix was tried, since `last` returns a wrong row without that list. The workaround is an `ORDER BY` in the call.

**Test.** `known-issues/correlated_last_collects_all_rows.py`.
