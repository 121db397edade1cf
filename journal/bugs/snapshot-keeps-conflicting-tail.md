# A received snapshot kept a conflicting log

**Found by** a model that read the sources of Ratis, and took it for unreachable.

**Symptom.** A former leader received a snapshot, led again, and sent its uncommitted entries to a replacement, which became ready without acknowledged objects.

**Cause.** Ratis keeps a segment that extends beyond a snapshot. The test retains 2 entries instead of 1,024; a full disk retains as few.

**Fix.** Before the last chunk, a log that conflicts with the snapshot is truncated. A replica that already has such a log fails to open and is replaced; that check has no test.

**Test.** `SnapshotTransferTest`.
