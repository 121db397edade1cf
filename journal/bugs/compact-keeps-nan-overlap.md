# `compact` left overlapping files whose sort column had a NaN

- **Found by:** the project; it was a known issue.
- **Cause:** Manifests have no bounds of such a column, and `CompactionSelector` took files without bounds for disjoint.
- **Fix:** It reads the range from the files of that partition, as it does for UUIDs. Taking such a file to overlap all others would rewrite the partition at every compaction.
- **Test:** `SortedCompactionTest.removesOverlapAndThenRewritesNothing`.
