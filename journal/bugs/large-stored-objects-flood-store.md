# Short ranges of stored exchange objects above 1 MiB flooded the store

**Found by** an independent tester (a model) of stress and sizes; it remained after [the fix for small objects](small-window-objects-flood-store.md).

**Symptom.** A window over 9 million rows had 150 producers and 4,096 consumers. After one of its two workers was killed, the store got 283,353 reads.

**Cause.** Without the producer's cached copy, each consumer read its own range of each object that the heap cache did not admit.

**Fix.** `DiskObjectCache` copies such an object to the worker's exchange directory, after one short read for each 128 KiB of it. A process that reads few ranges
therefore copies nothing. The same job sent 6,107 reads, and published the same rows (one run each).

**Test.** `ExchangeServerTest.largeStoredObjectIsCopiedToDiskAfterRepeatedShortReads` counted 256 requests with the copy disabled, and counts 17.

**Cost and limits.** Each engine process can transfer and keep up to 1 GiB for a stage, and reads single ranges beyond that. The bound holds for each process, so hundreds of workers
that each read a few ranges gain nothing. [Adoption](../exchange-adoption.md) now covers them.
