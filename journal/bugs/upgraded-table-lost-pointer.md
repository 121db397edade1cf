# An open append replaced an upgraded table that had lost its pointer

Found by an independent tester (a model), testing the operator's tools. The append became version 1 of a new table, and `repair`
refused.

**Cause.** A missing pointer was recognized by pointer record 1, which a table of 0.1.0 lacks. Only a new plan also listed the
metadata files.

**Fix.** A commit refuses a missing head if its job was planned on a version, and otherwise lists the metadata files, as it now
does for any head of 0.1.0. So does `copy` for its source.

**Test.** `RestoreTest.openJobDoesNotReplaceUpgradedTableWithoutPointer`.

**Cost.** One listing in a table's first commit, and in its first after 0.1.0.
