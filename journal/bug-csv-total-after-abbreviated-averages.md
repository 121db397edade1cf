# Group rows such as `Avg` hide a CSV total

**Found by** an independent tester (a model) of the fixes of catalogs and inputs. It is open, and no fix was tried.

**Cause.** `CsvTotalDetector` omits from the sum only the rows that match `AVERAGE_PATTERN`.

**Test.** `known-issues/csv_total_after_abbreviated_averages.py` is expected to fail.
