# The aggregates of one correlated subquery saw different row orders

**Found by** an independent tester (a model) of the core.

**Symptom.** In a job, `LATERAL (SELECT first(valid_from), first(rate) FROM rates WHERE ...)` combined the values of two rows, and `map(list(k), list(v))` gave keys other rows' values.

**Cause.** `SubqueryLocalizer` broke the ties of each call by only that call's arguments.

**Fix.** Several calls that expose the order, `arg_min` and `arg_max` among them, first sort by one rank over all their columns.
Repeating the columns in every call would need memory quadratic in their number. **Cost:** one more sort in each batch; not measured.

**Test.** `CorrelatedOrderTest.callsOfOneAggregateSeeOneOrder`. All four cases failed without the fix.
