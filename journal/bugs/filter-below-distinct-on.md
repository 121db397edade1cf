# A filter ran before DISTINCT ON

**Found by** a developer, while fixing [its memory](wide-first-row-exceeds-memory.md).

**Symptom.** A job of `FROM (SELECT DISTINCT ON (k) * FROM t) WHERE condition` also published keys whose first row fails the condition. A sorted subquery in place of `t` did not help.

**Cause.** DuckDB's `filter_pushdown` passes every `DISTINCT ON` that has no `ORDER BY`.

**Fix.** `QueryGuards` adds `OFFSET 0`, which no filter passes. The planner drops it again, so the query stays divided.
**Cost:** such a filter prunes no files, even if it reads only the keys.

**Test.** `AggregateOrderTest.optimizersKeepTheSelectedRows`. Both of its cases failed without the fix.
