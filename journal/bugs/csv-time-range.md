# A CSV time range was read as a UTC offset

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** `13.01.2027 08:00-16:00` was published as 2027-01-14 00:00 UTC.
- **Cause:** `CsvFormat` took any two digits after a sign for an offset.
- **Fix:** From 1900 on, an inferred offset lies between -12:00 and +14:00. That alone would still misread `08:00-10:00` and `22:00-06:00`. So a file's column in which every cell has that form is text if one offset is impossible, and is otherwise refused as ambiguous. A `T`, seconds, a space before the sign or a positive offset shows a timestamp. A declared `TIMESTAMPTZ` accepts every offset.
- **Tests:** `CsvMisreadTest.keepsTimeRangesAsText` and `refusesOffsetThatMayEndATimeRange` failed without the fix. `readsUnambiguousOffsets` has what must stay readable.
