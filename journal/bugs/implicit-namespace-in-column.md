# `main.orders.id` was refused

- **Found by:** an independent tester (a model).
- **Symptom:** `SELECT main.orders.id FROM orders` was refused for a warehouse table, although DuckDB accepts it. So was `"default".orders.id`.
- **Cause:** The table becomes an input with the alias `orders`, and a column's qualifier was replaced only if it spelled the table as `FROM` did.
- **Tried and failed** (76ad42cb, removed): If a column named the implicit namespace, `TableReferences` treated the table as if `FROM` had named it too.
  Another tester (a model) showed that `main.p.id` can also be a field of a struct column `main`. The rewrite then read the table `p`, and returned 1 row in place of 3, or refused a valid query.
- **Fix:** The same rewrite, but only if nothing in the statement can have a column, field or parameter `main`. `TableReferences` already had that test, which reads the tables' schemas and fails closed.
  So it changes only statements that were refused. One that also has such a name, or an `--input`, still needs `orders.id`.
- **Test:** The `parts` cases of `NameScopeTest`, which include the regression.
