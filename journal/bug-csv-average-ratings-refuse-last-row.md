# A last CSV row is refused if it is the sum of the rows that are not rated `Average`

**Found by** an independent tester (a model) of the fixes of catalogs and inputs. It is open, and no fix was tried.

**Cause.** It is a regression of [the fix for group averages](bug-csv-total-after-group-averages.md), which stays, because that bug published a wrong row.

**Test.** `known-issues/csv_average_ratings_refuse_last_row.py` is expected to fail.
