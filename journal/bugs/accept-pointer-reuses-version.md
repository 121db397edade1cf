# repair --accept-pointer reused a version number

Found by an independent tester (a model), testing the operator's tools. A staged `delete` then took the new version for its base,
and left a matching row.

**Cause.** Only the versions in COMMITTED states were reserved, and those states were overwritten before the pointer update.

**Fix.** Every version that a later metadata file or record can have assigned is reserved. Jobs that only those files show are
aborted and reported too.

**Test.** `RestoreTest.acceptedPointerDiscardsCommitsThatOnlyMetadataShows`, and `acceptanceCanBeInterruptedAtEveryRequest`.
