# Rare values of a computed partition column multiplied files

- **Found by:** the project; it was a known issue.
- **Symptom:** With `CASE WHEN hash(id) % 20 > 0 THEN 0 ELSE hash(id, 1) % 100 END`, every batch wrote a file for every rare value.
- **Cause:** The planner evaluates the expression on 64 points of each sampled batch, and took a value that one batch's points showed for a partition of that batch alone.
- **Fix:** The points ascend. If one is the only point of its partition, and both its neighbours share another, the values are scattered, and the rows are exchanged.
- **Options:** An estimate of unseen values from the single ones (Chao1) misses a share of 1% (calculated). Trusting only provably monotonic expressions would exchange the whole result for `strftime`.
- **Open:** Values that are too rare for the 3,072 points, or that depend on two columns. A bound for them needs a decision at run time, but a stage has only one sink.
- **Test:** `LayoutTest.exchangesRowsOnlyIfTheInputDoesNotFollowThePartitioning`; `known-issues/rare_partitions_multiply_files.py` shows the rest.
