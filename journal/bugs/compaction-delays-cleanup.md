# A waiting compaction delayed the cleanup of all tables

**Found by** reading the code.

**Symptom.** While jobs kept every slot busy, an automatic compaction waited at the lowest priority, and no other table was expired or cleaned.

**Cause.** One thread did both.

**Fix.** Compactions have a queue and a thread of their own. Expiry already keeps the versions of an open job, so it may run beside its table's compaction.

**Test.** `MaintenanceTest.waitingCompactionDelaysNoCleanup`.
