# A local correlated LIMIT took any row of an input

**Found by** a developer, while fixing [the order in correlated subqueries](order-in-correlated-subquery.md).

**Symptom.** In `query`, `(SELECT price FROM t WHERE k = o.k AND id <= o.id LIMIT 1)` took a later row for 1,129 of 3,000 outer rows.

**Cause.** The join and the partitioned window that replace the subquery keep no order.

**Fix.** In an undivided query, a correlated `LIMIT` directly over an input sorts by the input's `row_number() OVER ()`.
If that column cannot be added, as with `main.t.k` or a whole row in an inner subquery, the SQL stays unchanged and [can lose the order](order-in-correlated-subquery.md).

**Cost.** One thread scans that input, and the subquery's filters run after the numbering. Over 5 million rows, a query took 7.1 s against 5.8 s, in single runs on a busy machine.

**Test.** `CorrelatedOrderTest.localLimitFollowsInputOrder`.
