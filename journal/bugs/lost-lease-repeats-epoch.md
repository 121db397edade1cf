# Workers ignored the coordinator that replaced a lost lease

**Found by** an independent tester (a model).

**Symptom.** The lease record was lost while its holder could not reach the store. The standby became active, and its jobs got no worker.

**Cause.** A new record started at epoch 1, and a worker changes only to a higher epoch.

**Fix.** A takeover exceeds every epoch that the coordinator has read, which also covers a restored record.
A coordinator that starts after the loss has read none, so a holder also starts a new term above the epoch that a worker reports for another coordinator. The write is conditional, so a former holder cannot do that.
A process does it once, because two clusters that share a worker by mistake would otherwise restart each other's terms without end.

**Test.** `LeaderLeaseTest.lostRecordDoesNotRepeatAnEpoch` and `holderExceedsTheEpochOfItsWorkersOnce`; `LostLeaseTest` has a real worker.
