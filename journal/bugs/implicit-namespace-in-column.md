# `main.orders.id` was refused

- **Found by:** an independent tester (a model).
- **Symptom:** `SELECT main.orders.id FROM orders` was refused for a warehouse table, although DuckDB accepts it. So was `"default".orders.id`.
- **Cause:** The table becomes an input with the alias `orders`, and a column's qualifier was replaced only if it spelled the table as `FROM` did.
- **Fix:** If a column names the implicit namespace, `TableReferences` treats the table as if `FROM` had named it too. So the existing rules keep an inner
  table or CTE of that name from capturing the column. A statement with a table named `main`, or with the table `main.orders`, keeps its meaning.
- **Test:** the `parts` cases of `NameScopeTest`.
