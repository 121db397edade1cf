# Small exchange objects flooded the store

**Found by** an independent tester (a model) of stress and sizes.

**Symptom.** A window of 200 producers sent 77,966 reads.

**Cause.** Small objects had no cached copy below 256 producers, and each consumer read its own range of each stored object.

**Fix.** Cached copies start at 16 producers, whose consumers can now wait for a paused worker. `SmallObjectCache` reads a small stored object once for each process. Larger objects, and those beyond its capacity, were [fixed later](large-stored-objects-flood-store.md).

**Test.** `ExchangeServerTest.smallObjectHasACachedCopyAndIsReadFromTheStoreOnce`. The Java tests were not run without the fix.
