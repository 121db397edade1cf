# A last CSV row is refused if it is the sum of the rows that are not rated `Average`

- **Found by:** an independent tester (a model) of the fixes of catalogs and inputs. [The fix for group averages](bug-csv-total-after-group-averages.md) caused it.
- **Symptom:** `Flo,,3` was refused below the amounts 2 and 1, and 4, 7 and 5 with the rating `Average`.
- **Cause:** Every such row could be a group's average, and the missing rating counted as a missing key.
- **Fix:** If such a row exceeds every other amount, it is no average. An empty cell beside a key is then no evidence of a total.
- **Test:** `CsvMisreadTest.readsUnratedRowThatIsTheSumWithoutAverageRatings` failed without the fix.
- **Still refused:** The same file with those amounts within the range of the others, because they may be weighted averages (`known-issues/csv_average_ratings_refuse_last_row.py`). That includes a column of row numbers, as in 1 + 3 = 4.
- **Tried and failed:** Taking distinct first cells as proof of ratings. It read 1 more of 50,000 generated lists of ratings, but published the totals of 13 more of 10,000 generated reports, whose rows were numbered.
