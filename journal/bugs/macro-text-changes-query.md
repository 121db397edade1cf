# The expansion of a macro changed more than its call

- **Found by:** an independent tester (a model).
- **Symptom:** `SELECT tax(amount)` stored a column `(amount * 19)`, and `amount.tax()` was refused. `NOT IN (same((SELECT ...)))` read the subquery
  as rows, and `ORDER BY -one()` became a position.
- **Cause:** Macros are expanded in the text, without an alias, and a dotted name was always a namespace.
- **Fix:** `MacroCalls` first adds the aliases and moves the operand of a chained call, and the parser confirms both. A subquery, and a literal in a
  constant key, are wrapped in `coalesce`. Expanding the tree was rejected, because nothing prints an `UPDATE` or `MERGE`, and a tree loses the quotes
  of table names.
- **Test:** `NameScopeTest`.
