# Group rows such as `Avg` hid a CSV total

- **Found by:** an independent tester (a model) of the fixes of catalogs and inputs.
- **Symptom:** A last row `,,761.06` was published below groups that each ended with an `Avg` row. So it was below `North Average`, `Max` or `Count`.
- **Cause:** `CsvTotalDetector` omitted from the sum only the group rows that match `AVERAGE_PATTERN`.
- **Fix:** `CsvGroupStatistics` compares a row that names a statistic with that statistic of its group, and the last row is compared with the sum of the other rows. If the amounts do not confirm the statistics, as with weighted averages, the total needs a label or a missing key, and three digits from three rows.
- **Measured:** Of 50,000 generated reports with such a total, 49,757 are refused, and 12,529 were. The sampled rest have only groups of one row, or one amount that is not 0. Of 450,000 generated files without a total, most with such words, 181 are refused, and 179 were.
- **Test:** `CsvGroupTotalTest.refusesTotalBelowGroupStatistics` failed for eight files without the fix.
