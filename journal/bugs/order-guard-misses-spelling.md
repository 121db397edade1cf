# A local query ran `last()` on several threads

- **Found by:** an independent tester (a model).
- **Symptom:** With a no-break space before the parenthesis, or in backticks, `last(id)` returned the value of another row. `json_group_structure`
  changed the order of its keys.
- **Cause:** `AggregateOrderGuard` searched the text with a regular expression, and its list lacked that macro. `SqlLexer` also took a Unicode space
  for a part of a name.
- **Fix:** The guard reads tokens, and the lexer ends a name at such a space. The parser cannot decide, because the thread count is fixed before an
  engine exists. A test classifies every entry of `duckdb_functions()`.
- **Test:** `FunctionClassificationTest`.
