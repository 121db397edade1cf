# repair --accept-pointer left a gap in the pointer records

Found by an independent tester (a model), testing the operator's tools. When the same pointer was restored again, jobs committed
on it and later commits were lost.

**Cause.** The repair skipped pointer numbers without creating their records.

**Fix.** Each skipped number gets a record of the value that skipped it, before that value's own record. Any later writer finishes
that.

**Test.** `RestoreTest.acceptedPointerDiscardsCommitsThatOnlyMetadataShows`.
