# `repair` published the metadata of a failed `copy`

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A copy failed at its pointer update. Its last job was then run in the target, with other rows. `repair` moved the intact pointer to the copy's metadata, and `gc` deleted the confirmed rows.
- **Cause:** A state with the same job id and version number counted as proof that the metadata had been published.
- **Fix:** The state must also name the plan that the snapshot's manifest list records. `PointerHistory` has a like test, but uses it only to refuse a missing pointer or one of release 0.1.0.
- **Test:** `CopyRaceTest.repairIgnoresMetadataOfFailedCopyWhoseJobTheTargetRanItself`.
