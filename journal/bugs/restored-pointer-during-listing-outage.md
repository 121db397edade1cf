# A failed listing let a restored pointer of 0.1.0 be updated

- **Found by:** the project; it was a known issue.
- **Symptom:** While the listing of metadata files failed, `expire` continued from a pointer that another tool had put back. `rollback`, `tag` and jobs used the same check.
- **Cause:** That listing is the only evidence for a table without pointer records, and its failure was only logged, so that jobs would not depend on listings.
- **Fix:** The failure is ignored only if the table has no head. The first update of an earlier release's table lists its job states anyway.
- **Test:** `RestoreTest.restoredPointerOfPreviousReleaseIsNotUpdatedWhileListingFails`.
