# A ROWS frame with a hot key ran out of memory

- **Found by:** an independent tester (a model).
- **Symptom:** `ROWS 10000 PRECEDING` over 42 MB failed at 1.7 GiB.
- **Cause:** The rows at the borders of each range came from a heap for each key and range. DuckDB allocates a heap in full, also for the small keys beside the hot one.
- **Fix:** A range has two heaps, ordered by key and then by the window's order, since only its first and last key continue in other ranges. Cost: the sort
  keys include the partition key, and a frame that reaches one way has a second heap of one row.
- **Test:** `HotKeyTest.sharesTheHeapsOfBorderRowsAmongTheKeysOfARange`.

Times are single runs of `run --slots 6` with 4 GB, with the JVM's start, on 8 shared cores at a load average of 60 to 100. A hot key has 45% of the rows.

| Seconds | 5M rows | 50M rows | 5M, hot key | 50M, hot key |
|---|---|---|---|---|
| `ROWS 10000 PRECEDING` | 5.7 | 8.5 | 10.1 | 26.4 |
