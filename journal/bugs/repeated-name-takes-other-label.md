# A repeated result column takes a later column's name

- **Open.** No fix was tried.
- **Found by:** an independent tester (a model).
- **Symptom:** In `SELECT * FROM orders JOIN customers USING (id)`, both tables have `address`, and `customers` also has `address_1`. The result's `address_1` is then the second `address`.
- **Cause:** Results are described as a subquery, in which DuckDB renames the second `address` to `address_1`, and the real one to `address_1_1`. DuckDB's own top-level result keeps the names.
- **Test:** `known-issues/repeated_name_takes_other_label.py`.
