# A delayed anchor let an aborted job be published

- **Found by:** an independent tester (a model).
- **Symptom:** After Spark had filled and emptied a table, a delayed request for its anchor landed. Once Spark restored the earlier snapshot, a delayed commit published a job that `job abort` had ended.
- **Cause:** The parentless anchor lowers the last sequence number, and with it revokes a fence. [The anchor's entry](../catalog-anchor.md) had made that an assumption.
- **Fix:** No requirement can stop the anchor, so each commit on a snapshot asserts that the anchor's tag is still absent. Keeping the fence as a tagged snapshot was rejected, because it would stay in the user's table. It costs one requirement. `model/catalog.pml` no longer has the assumption, and finds the bug with `OMIT_ANCHOR_REQUIREMENT`.
- **Test:** `CatalogEvidenceTest.delayedAnchorDoesNotRevokeFence`.
