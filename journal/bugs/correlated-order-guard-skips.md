# The guard of correlated subqueries skipped some silently

**Found by** a developer, from the guard's code.

**Symptom.** With `COLUMNS('pattern')`, a struct's star, a whole row in `WHERE`, a volatile list, or `DISTINCT x ... ORDER BY -x`, a job still [lost the order](order-in-correlated-subquery.md).

**Cause.** `CorrelatedOrderGuard` kept the original SQL if it could not add the keys, or if the result did not bind.

**Fix.** A pattern that matches an added key becomes a lambda, whose star can exclude it. Struct stars, whole rows in `WHERE` and keys computed from `DISTINCT` columns are rewritten too.
The rest is [refused](../../docs/engine.md#refused-constructs). **Cost:** that includes `ARRAY(SELECT unnest(volatile_list))`, which was right in a small test; with a `LIMIT` it was wrong. `FROM unnest(...)` works.

**Left.** `SELECT DISTINCT x ... ORDER BY y` gets no keys: SQL defines no such order.

**Tests.** `CorrelatedOrderTest.subqueryFollowsTheOrderOfItsRows` and `refusesAnOrderWithoutSortKeys`.
