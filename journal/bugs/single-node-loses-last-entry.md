# A single node lost its last acknowledged entry

**Found by** a developer (a model) of the store.

**Symptom.** With the end of the last entry missing, the node was ready without that write.

**Cause.** `AppliedIndexFile` tolerated one missing entry, and was not synced.

**Fix.** It tolerates none, and is synced before the acknowledgement. That costs a single node a second fdatasync for each batch (median 0.13 ms, measured alone).

**Test.** `SingleNodeLogTest.refusesLogThatHasLostTheEndOfItsLastEntry`. `ConfigurationTest.singleNodeRestartsAfterTornLogWrite` tore an acknowledged entry, which no crash does; it now also restores the earlier applied index.
