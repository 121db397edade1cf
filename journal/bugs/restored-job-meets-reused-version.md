# A restored job replaced a commit that had reused the number of its base

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The backup had an open job, but no trace of its base version. After the restore a rival got that number, and the retried overwrite saw no conflict.

**Cause.** `repair --accept-pointer` reserved the versions of metadata, records and results, but not those that plans name.

**Fix.** It also discards every number up to an unfinished plan's base.

**Test.** `RestoreTest.baseVersionThatOnlyRestoredPlanNamesIsNotReused`.
