# `SET (status) = ROW('paid')` stored `(paid,)`

- **Found by:** an independent tester (a model).
- **Symptom:** The text of the row was stored, where DuckDB stores its field.
- **Cause:** `RowChangeParser` read a list of one column like a column without parentheses.
- **Fix:** It unpacks a row that is assigned to such a list.
- **Test:** `StatementParserTest.unpacksRowOnlyForListOfColumns`.
