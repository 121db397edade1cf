# A CSV total was published after an average or a median

- **Found by:** an independent tester (a model), retesting [the fix of statistic words](csv-statistic-words.md), which caused it.
- **Symptom:** A row labelled `Total` was data if a `Median` row was beside it, or an `Average` row and an amount of 0.
- **Cause:** Such a row counted as a statistic only if the amounts confirmed it. They omitted zeros, and had no median.
- **Fix:** Zeros count, the words for an average need no confirmation, and a labelled total is also compared with the sum of the rows without any such word.
- **Test:** five more files in `CsvMisreadTest.refusesTotalBesideStatisticsThatTheAmountsConfirm`, which failed on the first.
