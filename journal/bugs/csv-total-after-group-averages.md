# Averages of groups hid a CSV total

- **Found by:** an independent tester (a model), retesting the fixes of catalogs and inputs. [An earlier fix](csv-average-rating.md) caused it.
- **Symptom:** A last row `,,761.06` was published below groups that each ended with an `Average` row.
- **Cause:** Only the mean of all preceding rows confirms an average, so the second group's was added to every sum.
- **Fix:** An unlabelled total is also compared with the sum without any row that reads `Average`. Omitting every name of a statistic was tried, and refused a list with a person named Max.
- **Test:** `CsvMisreadTest.refusesTotalBelowGroupAverages` failed without the fix.
