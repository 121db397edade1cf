# A copy onto an intact table changed the size of a live Puffin file

- **Found by:** an independent tester (a model).
- **Symptom:** `copy` from a backup onto its table, at a location with a tombstone, exited 4 each time. `verify` then exited 6.
- **Cause:** The footer named the data file of a dead vector, whose job no manifest referenced. That name got the tombstone's suffix, so the footer grew. The manifest was kept, because only its paths were compared.
- **Fix:** A name in a footer of the target counts as a reference, so the file stays as it is. A manifest is kept only if its sizes agree too, which covers a Puffin file that was lost.
- **Options:** Comparing the sizes alone would replace a live file and its manifests in separate writes. Keeping any footer with the right live vectors fails if the backup restores a version in which the dead one is live.
- **Cost:** `copy` reads each Puffin file of the target once more.
- **Test:** `RestoredTableTest`.
