# A directory's value is respelled in a text column

**Found by** an independent tester (a model).

**Symptom.** `month=01` beside `month=2` is stored as `1` in a `VARCHAR` column, and `day=2027-1-5` as `2027-01-05`.

**Cause.** `TextRetyper` knows only the stored columns of CSV and JSON files.

**Tried.** Commit 1f070a80 read a directory column as text if a statement assigned it to text and its inferred type respelled the value of an opened file.
It refused a statement that also compared the column, because directories are pruned by the inferred type. A second tester showed that this was worse:

- `DELETE ... WHERE day IN (SELECT day::VARCHAR FROM feed)` looked for `2027-01-05`, and the following `INSERT` stored `2027-1-5`. Each reload added a copy of the rows.
- `upsert` and `overwrite-partitions` missed the rows that earlier loads had stored in the other spelling.
- Other uses became text too: `max(day, 1)` ordered strings, and an instant lost its offset on its way to a `TIMESTAMP` column.
- `INSERT ... WHERE day = $day` was refused on some days of a feed, and ran on others.

Reading the column twice, as text for the assignment and typed for all else, would remove the last two. The first two follow from any change of the stored spelling.

**Fix.** No spelling changes. Assigning an integer directory column to text is refused if any listed directory has a leading zero, because `month=01` is stored as `01` until `month=2` appears.
The refusal does not depend on the filter. A date has the ISO spelling beside every other date, so it is still assigned.

**Test.** `InferredTypeTest.refusesPaddedDirectoryNumberForText` and `AssignmentTest.reloadOfUnpaddedDirectoryReplacesItsRows`.
