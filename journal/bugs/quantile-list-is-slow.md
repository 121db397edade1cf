# Each fraction of a quantile tested every row

- **Found by:** an independent tester (a model).
- **Symptom:** 199 percentiles of 21 million rows were still running after 75 s.
- **Cause:** Each fraction had two filtered aggregates.
- **Fix:** A binary search finds each row's nearest fraction, and one aggregate lists the rows within two positions of it. `histogram` was tried first, but
  DuckDB cannot export its state. Cost: each fraction scans its group's list, and `quantile_cont` of types other than integers and `DOUBLE` still has an
  expression for each fraction, which is evaluated once for a group.
- **Test:** `HotKeyTest.collectsTheValuesOfAllFractionsInOneAggregate`.

Times are single runs of `run --slots 6` with 4 GB, with the JVM's start, on 8 shared cores at a load average of 60 to 100. A hot key has 45% of the rows.

| Seconds | 5M rows | 50M rows | 5M, hot key | 50M, hot key |
|---|---|---|---|---|
| 199 fractions; by key if one is hot | 4.4 | 19.6 | 5.3 | 23.9 |
