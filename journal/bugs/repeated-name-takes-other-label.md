# A repeated result column takes a later column's name

- **Found by:** an independent tester (a model).
- **Symptom:** In `SELECT * FROM orders JOIN customers USING (id)`, both tables have `address`, and `customers` also has `address_1`. The result's `address_1` is then the second `address`.
- **Cause:** Results are described as a subquery, in which DuckDB renames the second `address` to `address_1`, and the real one to `address_1_1`. DuckDB's own top-level result keeps the names.
- **Fix:** `ResultColumns` gives the repeated column a suffix that no other has, in the results and descriptions of queries. A table that a query creates keeps DuckDB's names.
- **Test:** `ResultLabelTest`.
