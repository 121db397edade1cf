# Workers ignored the coordinator that replaced a lost lease

**Found by** an independent tester (a model).

**Symptom.** The lease record was lost while its holder could not reach the store. The standby became active, and its jobs got no worker.

**Cause.** A new record started at epoch 1, and a worker changes only to a higher epoch.

**Fix.** A takeover exceeds every epoch that the coordinator has read, which also covers a restored record. A coordinator that starts after the loss still begins at 1.
Raising the epoch above those that workers report was rejected, because two clusters that share a worker by mistake would restart each other's terms without end.

**Test.** `LeaderLeaseTest.lostRecordDoesNotRepeatAnEpoch`.
