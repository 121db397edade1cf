# A job read a later version than its base

- **Found by:** an independent tester (a model), on recorded client histories.
- **Symptom:** A job published rows of a version that had been rolled back.
- **Cause:** The base and the input were two reads of the head, and only the base was compared at the commit.
- **Fix:** If the table published the input's metadata after the base, the input is the base. The UUID alone does not decide that: a table
  that was registered from an old metadata file shares it, and must keep its own rows.
- **Test:** `CorrectionSafetyTest.selfReadSeesNoVersionAfterItsBase`.
