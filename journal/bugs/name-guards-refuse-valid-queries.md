# The guards for names refused valid queries

- **Found by:** an independent tester (a model), before a release.
- **Symptom:** These were refused: a second `ANTI JOIN` of one table; `to_json(orders)` or `orders.id` beside a subquery that reads `shop.orders.id`;
  `FROM e SELECT macro(x) + e.offset + 1`.
- **Cause:** `filter_aliases` counted a table that an earlier anti join had taken out of scope. `TableReferences` renamed a table whenever a subquery used its
  whole name, although only another table or a column with its last name can capture that. `MacroCalls` took a keyword after a dot for a clause.
- **Fix:** The rule counts only visible tables. A table keeps its last name unless a schema, a view or the statement itself may define that name. Renaming the short
  spellings too was rejected, because `orders` can be a column. Cost: such a statement opens its tables once more. A name after a dot ends no select item.
- **Test:** `NameScopeTest`.
