# A decimal parameter below 1 lost its zero as text

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** `setBigDecimal` stored 0.19 in a `VARCHAR` column as `.19`.
- **Cause:** The parameter was a `DECIMAL(2, 2)`, which DuckDB prints without an integer digit. The literal 0.19 is a `DECIMAL(3, 2)`.
- **Fix:** The JDBC driver and the Flight SQL server give the type an integer digit, unless it has 38 places.
- **Test:** `JdbcValueTest.decimalParameterBelowOneKeepsItsZeroAsText`.
