# Semi joins and EXISTS listed all pairs of a hot key

- **Found by:** an independent tester (a model).
- **Symptom:** `SEMI JOIN` or `EXISTS` with an equality and `<>` over 5 million rows was still running after 60 s.
- **Cause:** The plan for hot keys found the matches with an inner join. So does DuckDB's plan of a correlated `EXISTS` without `deliminator`.
- **Fix:** With one inequality of two columns, the hot plan reduces the right side to each key's least and greatest value. For other conditions its
  batches run a semi join, without swapping its sides. `JoinRewriter` turns an inner join that only tells which values exist into a semi join.
  Doing that always made TPC-H 21 use 7% more processor time, because its few outer rows were no longer broadcast. So the inner join stays if the
  outer rows are estimated at under an eighth of the others; it then tests all pairs of a key. TPC-H 21 has its earlier stages again. TPC-H 20 has two
  stages fewer (1.4 to 1.7 s, against 1.5 to 1.7 s at scale factor 2), and the other 20 queries have the same SQL in every stage.
- **Tried and failed** (1f6a1bd9, removed): That exception makes an `EXISTS` of 2% of 10 million rows quadratic if the outer rows have the hot key too. So a semi or anti join with a condition
  always built the side that it does not return. An independent tester (a model) showed that a tiny outer side was then never broadcast. One row against 40 million took 13 s in place of 3 s,
  and ran out of memory in a stage without a plan for hot keys; 300 rows with uniform keys took 7.4 s in place of 2.7 s, and exchanged 70 MB. TPC-H 21 had four more stages.
  A limit on the outer rows would only move that regression to the limit. The right choice depends on the outer rows of the hot key, which the estimates lack, so the job would have to choose at run time.
- **Still open:** `known-issues/small_exists_tests_all_pairs.py`. Plain DuckDB has the same inner join for that query, and took 78 s for a twentieth of its rows (one run, two threads, a loaded machine).
- **Second fix:** With other conditions and a key that is hot on both sides, every batch built a table of one whole side. A plain plan is linear there only if most rows match early. So the left rows
  are first matched with one in 1,024 right rows, chosen by a hash, and only the unmatched ones with all. An anti join on two inequalities of 25 million rows, 45% in one key, took 13.5 CPU seconds in place of 43.4 (one run each; plain DuckDB, 6.1 and 7.5).
  Cost: two more exchanges of the hot rows' sample and remainder. An inner or outer join of such a key still builds one whole side in every batch (`HotKeyTest.knownIssueKeyThatIsHotOnBothSidesIsDividedOnBoth`).
- **Test:** `HotKeyTest.listsNoPairsToTestWhetherAMatchExists`, `keepsTheInnerJoinOfAnExistsWithFewOuterRows`, `exchangesNoInnerRowsForFewOuterRows`, `matchesASampleBeforeAllRowsOfAKeyThatIsHotOnBothSides`.

Times are single runs of `run --slots 6` with 4 GB, with the JVM's start, on 8 shared cores at a load average of 60 to 100. A hot key has 45% of the rows.

| Seconds | 5M rows | 50M rows | 5M, hot key | 50M, hot key |
|---|---|---|---|---|
| `SEMI JOIN`, one `<>` | 5.5 | 8.4 | 3.7 | 14.4 |
| `EXISTS`, one `<>` | 6.9 | 12.5 | 5.3 | 21.3 |
| `ANTI JOIN`, two `<>` | 1.9 | not run | 3.9 | over 100 |
