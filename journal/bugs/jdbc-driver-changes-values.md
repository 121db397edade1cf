# Arrow's JDBC driver changed values and repeated writes

- **Found by:** four independent testers (models), separately.
- **Symptoms:** An empty batch inserted the previous one again. Outside UTC, timestamps were stored and read hours off. Parameters lost fractions, microseconds and high bits, and an unset one was NULL.
  `rollback()`, `setReadOnly` and `setSchema` were ignored, so a `DELETE` stayed or hit another table. `Statement.executeBatch()` threw a `NullPointerException`, and an empty result had each column twice.
- **Cause:** The driver converts each parameter to the declared type without a check, applies the JVM's offset to values that have none, and stores settings that it never sends. A server sees none of that.
- **Fix:** `stagewrite-jdbc`, a driver that uses Arrow's only for the transport. It sends parameters as literals, and reads times as integers. Every call that it does not implement or list is refused.
  A coordinator refuses Arrow's driver alone all writes, parameters and time columns.
- **Options:**
  - Refusing a prepared write with the values of its previous call caught the empty batch on the server. It also refused a deliberate repetition, by any client, tied a statement to one coordinator, and helped with nothing else. It is removed.
  - Correcting Arrow's accessors by the inverse offset depends on the faults staying as they are in each release.
  - Sending times as text is exact too, but formats and parses every value. Declaring the same buffers as integers costs nothing.
- **A second tester (a model) found faults in the first version.** Arrow's arrays were offsets into a reused buffer, and map keys its own `Text`, so nested values are now copied.
  A parameter with nanoseconds was rounded into the next day, or made DuckDB cast a column of 9999-12-31, so it is now truncated to its column's precision. A `long` was an `INTEGER` literal.
  An interrupt did not cancel a write's call, a timed-out query blocked its connection, and some harmless calls were refused.
- **Cost:** Each execution of a prepared query is described again, with its values. Programs need one more jar and another URL.
- **Tests:** `JdbcValueTest`. `batchesWriteEachRowOnce` replaces `JdbcTest.neverWritesThePreviousBatchAgainForAnEmptyOne` and `RepeatedWriteGuardTest`.

**Open.** A `long` is refused where a function takes only an `INTEGER`, as in `round(x, ?)`. Narrowing it to the described type would make `quantity * ?` overflow again
(`JdbcValueTest.longParameterIsABigintAndNamesAVersion`). Narrowing it after a refusal would change the types that a statement's other parameters give to a new table. Neither was built.
