# One space turned a CSV column of time ranges into instants

- **Found by:** an independent tester (a model), retesting the fixes of catalogs and inputs.
- **Symptom:** `14.01.2027 09:00 -11:00` among ranges such as `13.01.2027 08:00-10:00` made all of them instants. So did a column of `8:00AM-10:00`.
- **Cause:** The pattern of [time ranges](csv-time-range.md) was narrower than the parser, and any other cell counted as evidence of offsets.
- **Fix:** The pattern accepts `AM` and `PM`. A cell with a space before the hyphen is evidence for neither reading. A column of only such cells still has offsets.
- **Tests:** `CsvMisreadTest.spaceInOneTimeRangeIsNoEvidenceOfOffsets` and `refusesOffsetThatMayEndATimeRange` failed without the fix.
