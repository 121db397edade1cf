# An exported sort key was another column of the same name

**Found by** an independent tester (a model) of the query fixes. [An earlier fix](order-in-correlated-subquery.md) caused it.

**Symptom.** `SELECT region, sum(COLUMNS('amount')) ... GROUP BY ALL ORDER BY amount` was also grouped by `amount`. `SELECT *, price::INT AS price ... ORDER BY price` sorted by the text. `DISTINCT ON (COLUMNS(*))` saw the added key.

**Cause.** `OrderKeyExporter` resolved names from the text, which shows neither the names of `COLUMNS` nor which of two equal names wins.

**Fix.** The key is the position whose `ORDER BY` gives the same bound plan. Stars in `DISTINCT ON`, `HAVING` and `QUALIFY` exclude the keys. **Cost:** up to one binding for each key and column.

**Tests.** Cases of `AggregateOrderTest.optimizersKeepTheSelectedRows` and `CorrelatedOrderTest.subqueryFollowsTheOrderOfItsRows`.
