# A stalled disk exhausted its node's buffers

**Found by** an independent tester (a model) of the store.

**Symptom.** The node answered nothing until after the stall.

**Cause.** Chunks queued for the disk without a bound, and an aborted upload could not withdraw them.

**Fix.** `WriteQueue` admits one chunk for each MiB of the heap limit, and an abort cancels queued writes. At most 8 Raft messages wait for a replica. Queued reads and status requests, which hold no chunks, have no bound.

**Test.** `LocalSinkTest`.
