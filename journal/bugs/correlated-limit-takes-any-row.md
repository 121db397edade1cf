# A job's correlated LIMIT took any row of its key

**Found by** a developer, while fixing [the order in correlated subqueries](order-in-correlated-subquery.md).

**Symptom.** `(SELECT price FROM t WHERE k = o.k LIMIT 1)` took a later row for 2,043 of 3,000 outer rows.

**Cause.** DuckDB turns the `LIMIT` into `row_number() OVER (PARTITION BY k)`, whose sort is not stable.

**Fix.** `WindowPlanner` numbers the rows of each batch as they arrive, and sorts that window by the number. The exchanges before it keep the order.
A correlated `row_number() OVER ()` gets the same key, unless the SQL also has a partitioned `row_number()` without `ORDER BY`, which looks the same in the plan.

**Cost.** One more sort key, and no [second scan](../deduplication.md) in place of sorting wide rows. A job over 5 million rows took 8.5 s against 8.0 s, in single runs on a busy machine.

**Test.** `CorrelatedOrderTest.equalityCorrelationNumbersRowsInInputOrder`.

**Still open.** With another correlation than equality and an input that is not broadcast, the join can reorder the rows before they are numbered. Of four such jobs over 5 million rows, two became right, one stayed wrong, and one took a later row for 4.5 million rows instead of 2.8 million.
