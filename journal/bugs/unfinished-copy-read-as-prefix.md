# A job read an unfinished copy as a prefix of Parquet files

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `copy` was killed, a job that read its target published 400 of 1,000 rows.

**Cause.** A location without a pointer is a prefix unless it has plans or metadata files, and `copy` writes those after the data files.

**Fix.** `TableDirectories` also looks for the state that a copy writes first, below and above the prefix. The first form took any state for a marker; a tester of the fix found that an aborted job then blocked a Parquet directory.

**Test.** `InputListingTest.refusesUnfinishedCopy` had no refusal in its four cases without the fix.
