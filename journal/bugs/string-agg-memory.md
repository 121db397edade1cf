# string_agg of a large group ran out of memory

**Found by** an independent tester (a model) of the query fixes. It was a regression of [the order of aggregates](aggregate-order-after-spill.md).

**Symptom.** 24 million letters in three groups failed in a slot of 500 MB. A local `string_agg(s, NULL)` joined with commas.

**Cause.** The rewrite kept two lists, with 24 bytes or more for each row, and one group's state cannot spill.

**Fix.** `string_agg` and the `json_group` macros run unchanged. A spill reorders states only [if the last ones use no arena](first-row-after-spill.md), so the
guard adds a `HAVING` condition, always true, whose aggregate stores 16 bytes there for each group. This relies on DuckDB's `ShouldExportStates`;
`keepsTheOrderAfterASpill` checks it after an upgrade.

**Test.** `AggregateOrderTest.concatenatesALargeGroupWithinTheMemoryLimit`. Without the fix, it ran out of memory.
