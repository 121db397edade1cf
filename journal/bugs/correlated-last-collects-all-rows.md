# A correlated last() of a sorted CTE was slow

**Found by** an independent tester (a model) of the query fixes.

**Symptom.** `query` took over 25 s for 10,000 rows. With 0.2.0, the tester's whole script took 3 s.

**Cause.** [An earlier fix](last-returns-first-tie.md) collects and sorts all rows of the subquery, and takes the last element.

**Fix.** That list is needed only if rows tie. Where `AggregateOrderGuard` adds a unique sort key, it turns the list back into `last`.
The whole script took 7 s in one run on a busy machine.

**Left.** A divided job, and [the only call directly over a sorted subquery](correlated-aggregate-runs-for-each-row.md), have no such key and keep the list.

**Test.** `AggregateOrderTest.correlatedLastRunsWithinTheMemoryLimit`.
