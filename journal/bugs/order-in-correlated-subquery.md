# A correlated subquery lost the order of its rows

**Found by** an independent tester (a model) of the core, and the `UNION ALL` case by one of the query fixes.

**Symptoms.**
- A job published `Berlin>Leipzig>Munich` for `(SELECT string_agg(s, '>') FROM unnest(stops) u(s))` over [Munich, Leipzig, Berlin].
- A job sorted `list(price)` and `first(price)` over a correlated `ORDER BY valid_from DESC LIMIT 3` by price.
- `(SELECT id FROM sorted_cte WHERE k = o.k LIMIT 1)` was right for 46 of 1,000 keys in a job, and for 40 in `query`.
- `(SELECT name FROM t WHERE ... UNION ALL SELECT 'absent' LIMIT 1)` was always `absent`.

**Cause.** DuckDB turns a correlated filter into a join, and a `LIMIT` into a partitioned `row_number()`. Neither keeps an order.
`SubqueryLocalizer` then took all rows for ties, and sorted them by value so that all batches agree.

**Fix.** `CorrelatedOrderGuard` writes the implicit order as an `ORDER BY` before DuckDB binds the query, so jobs, local queries, checks and reruns share it.
The keys are added columns: an ordinality, a subscript, the index of a `VALUES` row or a branch, or a subquery's own sort keys. The localizer still breaks real ties by value.
A CTE is split, not copied, so it still runs once. The binder answers what the text does not show: whether a subquery is correlated or aggregates, and whether a name is a column.

**Rejected without a trial.** Deriving the order in the localizer would have left `query` wrong. Numbering the inner rows with `row_number() OVER ()` needs one batch, so large inputs would be refused.

**Test.** `CorrelatedOrderTest`; 28 of its first 29 cases failed without the guard.

**Cost.** In single runs on a busy machine, with 300,000 lists: a local `DISTINCT ON` over `unnest` took 28 s, against 4 s in 0.2.0. Its job took 4.5 s against 2.9 s.

**Unsorted inputs.** Their rows have no sort key, so the localizer took them by value. Each batch reads such an input whole, so `SubqueryInputOrders` numbers its rows below
the join, and ties are broken by that number. `CorrelatedOrderTest.subqueryInsideBatchesFollowsInputOrder` tests it.

**Still open.** An unsorted input can lose its order in a job if the subquery has an inner subquery (`known-issues/correlated_subquery_ignores_input_order.py`), or if the input is not broadcast
and has a union or a correlation other than equality. Locally, only a `LIMIT` directly over an input has a sort key.
