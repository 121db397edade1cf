# `main.orders.id` was refused

- **Open.**
- **Found by:** an independent tester (a model).
- **Symptom:** `SELECT main.orders.id FROM orders` was refused for a warehouse table, although DuckDB accepts it. So was `"default".orders.id`.
- **Cause:** The table becomes an input with the alias `orders`, and a column's qualifier was replaced only if it spelled the table as `FROM` did.
- **Tried and failed** (76ad42cb, removed): If a column named the implicit namespace, `TableReferences` treated the table as if `FROM` had named it too.
  Another tester (a model) showed that `main.p.id` can also be a field of a struct column `main`. The rewrite then read the table `p`, and returned 1 row in place of 3, or refused a valid query.
  `TableReferences` runs before binding, so it cannot know the columns. A refusal with a workaround, `orders.id`, is better than wrong rows.
- **Test:** `known-issues/qualified_column_is_refused.py`. The `parts` cases of `NameScopeTest` have the regression.
