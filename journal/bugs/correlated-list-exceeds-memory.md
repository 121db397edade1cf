# A correlated list() of an unnest ran out of memory, and many subqueries planned slowly

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](order-in-correlated-subquery.md) caused it.

**Symptoms.** `query` failed on a million lists with a heap of 500 MB. 50 correlated subqueries with a `LIMIT` took over 50 s on 10 rows.

**Causes.** The state of `list` or `string_agg` with an `ORDER BY` cannot spill. The guard bound the whole statement several times for each subquery.

**Fix.** If the only key is an element's index, `AggregateOrderGuard` collects it in a second list, and sorts afterwards.
The guard checks its result once, and shares or skips the other bindings. The script of the 50 subqueries then took 8 s in one run.

**Test.** `AggregateOrderTest.correlatedListHasNoSortedState`. No test measures the time.

**Still open.** A job's batch sorts in the aggregate's state, and runs out of memory as in 0.2.0: `known-issues/correlated_list_exceeds_slot.py`. No fix was tried.
