# The rating `Average` hid a CSV total, and caused refusals

- **Found by:** an independent tester (a model), retesting the query fixes. [The fix for medians](csv-total-after-median.md) caused it.
- **Symptom:** A `Total` row below an `Average` row was published if a data row had the rating `Average`. A row that equalled the sum above it was refused if all later rows had that rating.
- **Cause:** The word made a row a statistic in any cell, so the sums omitted that row.
- **Fix:** Outside the key, the word counts only if the amount confirms it, or below a possible total that lacks a key. A total with a label or without a key is also compared with the sum above each of the last ten consecutive rows that name a statistic.
- **Tests:** `CsvMisreadTest.refusesTotalBelowAverageRating` and `readsCoincidentalSumAboveAverageRatings` failed without the fix.
