# A view or subquery read a column of the query around it

- **Found by:** an independent tester (a model).
- **Symptom:** A view with `QUALIFY` on a select alias lost rows in a join, and as the source of `UPDATE` or `DELETE`. `DELETE ... WHERE id IN
  (SELECT id FROM billing.orders ANTI JOIN raw.orders USING (id))` deleted every row. `shop.customer.id` read the field `id` of an inner struct
  `customer`.
- **Cause:** In `QUALIFY`, DuckDB 2.0.1 tries outer queries before select aliases. After a semi-join or anti-join it hides every table with the name
  of the right one, and `TableReferences` gave both tables one alias. It also shortened `shop.customer.id` to `customer.id`.
- **Fix:** The rule `qualify_aliases` replaces the alias by its expression, and `filter_aliases` renames the right table. Where its last part could
  be captured, a table has its whole name as its alias. Putting views in CTEs would have left subqueries that users write themselves wrong.
  `alias.name` was rejected because the binder lets the aliases of an outer query claim it.
- **Test:** `NameScopeTest`, `CollidingNameTest`, `rewrites.txt`.
