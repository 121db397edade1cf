# A second user got success for the id of an expired job of release 0.4.0

- **Found by:** the project; it was a known issue.
- **Cause:** That release named the user only in the snapshot, and a state without any evidence passed the comparison.
- **Fix:** Expiry now moves the user into the state. If an earlier release or a catalog has expired the version, every named user is refused, with a message that says that the job was published.
- **Cost:** The job's own user then gets that refusal in place of success. An administrator still gets the result.
- **Test:** `SharedTableTest.stateWithoutUserIsRefusedOnlyIfItsExpiryRecordedNone`.
