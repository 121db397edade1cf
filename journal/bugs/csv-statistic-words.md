# A CSV row was refused as a total because a later cell read `min`

**Found by** an independent tester (a model) of the later input fixes.

**Symptom.** With the unit `min`, the code `STD` or the name `Max` in the rows below it, a row that equalled the sum above it was refused.

**Cause.** Any such cell made its row a statistic, which does not cancel a possible total.

**Fix.** A word counts alone only in the row's first cell that is not empty. Elsewhere, and for `min`, `max` and `std`, the amount must be
the count, minimum, maximum, mean or standard deviation of the column.

**Test.** `CsvMisreadTest.readsRowsWhoseCellsReadLikeStatistics` was refused without the fix.
