# A damaged lease record stopped the cluster

**Found by** an independent tester (a model) of the cluster under faults.

**Symptom.** After the record was truncated, every coordinator answered that the store was unreachable, until someone deleted the record.

**Cause.** The read failed before the coordinator had taken the record's ETag, so no write could replace it.

**Fix.** A record that two reads show to be corrupt counts as lost, and is replaced on the condition of its ETag. A record of a later release is not corrupt, and stays.

**Test.** `LeaderLeaseTest.corruptRecordIsReplacedAfterASecondRead` and `recordOfALaterReleaseIsNotReplaced`.

**A damaged digit.** A flipped bit made `formatVersion` 5 or 6, which was taken for a later release, so that lease was never replaced. The checksum depends on the version.
A record whose checksum is that of version 3 or 4 is now corrupt, whatever it states (`recordWithADamagedVersionIsReplaced`, `RecordFormatTest.refusesEveryFlippedBitAndEveryTruncation`).

**Cost.** As with a lost record, the registry is gone: a job continues only if its client is still waiting.
