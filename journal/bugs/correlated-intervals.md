# A correlated subquery saw one month for 30 days

**Found by** the developers (models), in DuckDB's later tests.

**Symptom.** Outer rows with one month and with 30 days got the same result from a subquery that added the interval to a date.

**Cause.** DuckDB groups the outer values, and these compare as equal.

**Fix.** `CorrelatedIntervalGuard` adds the interval's text to the outer table as a hidden column, and reads it beside each use other than a
comparison. The refusal of a lateral `unnest` of intervals, which also hit `generate_series` with an interval column, is deleted.

**Test.** `OperandTypeGuardsTest`.

**Cost.** A query with a correlated interval is bound once for each outer table and each column name in its subqueries. It is refused if the
hidden column is out of scope or would show.
