# A selective filter changed the order that an aggregate saw

- **Found by:** an independent tester (a model) of the operator's tools. Both earlier releases have it.
- **Symptom:** `SELECT customer, first(id), list(id) FROM invoices WHERE paid < due GROUP BY customer` over 200,000 rows published wrong values with default options. `verify --rerun` agreed with them.
- **Cause:** DuckDB's filters and joins cache a result of under 64 rows, and emit later, larger results first, unless the pipeline's sink depends on order. A hash aggregate does not declare that. The inputs of the order tests had one vector in a file, or filters that keep most rows.
- **Fix:** Every engine sets `enable_caching_operators` to false, so no operator caches. [The cost](../cost-of-correctness-fixes.md) is in small vectors after a selective filter or join.
- **Test:** `InputOrderTest.selectiveFilterKeepsTheOrder` failed without the fix.
