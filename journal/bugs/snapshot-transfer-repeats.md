# A snapshot transfer repeated under steady writes

**Found by** an independent tester (a model) of the store.

**Symptom.** With eight writers and delayed chunks, a replacement was sent 15 snapshots in 80 s and stayed unready.

**Cause.** The leader took its postponed snapshot as soon as a transfer ended, which purged the entries that the follower needed next.

**Fix.** `LogRetention` postpones it while the follower reduces its backlog. The same run then had 3 transfers, one for each group, and was ready within 20 s. The log grows meanwhile.

**Test.** `LogRetentionTest` covers the policy; only that run covers the appender.
