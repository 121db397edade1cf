# A condition on the source of a MERGE was tested for each pair

- **Found by:** It was a known issue of release 0.4.0.
- **Symptom:** A `MERGE` with a million rows of one key on each side, and a condition on its source in `ON`, did not end. So did such outer and anti joins.
- **Cause:** DuckDB cannot filter a preserved side, so it tests the condition after pairing the rows.
- **Fix:** A stage's SQL also makes the condition a key of the hash join. It is under `TRY`, so a row without a partner raises no new error. Cost: the
  condition is evaluated once more for each row. A key that is hot on both sides still needs the memory for one of them in every batch.
- **Second fix:** [Conditions that can fail](preserved-side-key-throws-for-each-row.md) were then excluded, which included all arithmetic. Arithmetic fails only on an overflow, which few rows have, so it is part of the key again.
  A row without a partner that does overflow costs about 9 microseconds. `sqrt`, `strptime` and `%` by a column can fail for many rows, and stay outside.
  A first version included every exact function. A cast of a quotient whose divisor was 0 in 3% of a million rows then took 28 CPU seconds in place of 4.5, so those that fail for a divisor of 0 stay outside too.
- **Third fix:** A tester (a model) had `unit = 's' AND ts * 1000000 > id`, which overflows for the 2 million rows of another unit: 34 CPU seconds in place of 4. In a select list, `AND` evaluates all its terms.
  The key is now a nested `CASE` with the arithmetic last (`HotKeyTest.keyOfAPreservedSideComputesNoArithmeticForAnExcludedRow`). An overflowing row that only the other side excludes still costs those microseconds.
- **Test:** `HotKeyTest.makesAConditionOnAPreservedSideAKeyOfTheJoin`.

Times are single runs of `run --slots 6` with 4 GB, with the JVM's start, on 8 shared cores at a load average of 60 to 100. A hot key has 45% of the rows.

| Seconds | 5M rows | 50M rows | 5M, hot key | 50M, hot key |
|---|---|---|---|---|
| `LEFT JOIN` of a table with itself | 9.5 | 18.0 | 11.5 | over 60 |
