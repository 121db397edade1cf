# A last CSV row is refused if it is the sum of the rows that are not rated `Average`

**Found by** an independent tester (a model) of the fixes of catalogs and inputs. It is open: two fixes failed.

**Cause.** It is a regression of [the fix for group averages](csv-total-after-group-averages.md), which stays, because that bug published a wrong row.

**Test.** `known-issues/csv_average_ratings_refuse_last_row.py` is expected to fail.

**Tried and failed.**

- Taking an `Average` row that exceeds every other amount as proof of ratings (46f65024, reverted). An independent tester (a model) of the fixes of inputs and outcomes showed that it published a total: `North,Average,200,2.6` holds its group's count of shipments beside the average days, and `Company,,770,3.6` was read as data. `CsvMisreadTest.refusesTotalBelowAverageRowsThatHoldGroupSums` fails with that change.
- Taking distinct first cells as proof of ratings. It read 1 more of 50,000 generated lists of ratings, but published the totals of 13 more of 10,000 generated reports, whose rows were numbered.
