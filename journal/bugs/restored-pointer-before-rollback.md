# A restored pointer of release 0.1.0 hid its last rollback or tag

- **Found by:** the project; it was a known issue.
- **Cause:** That release wrote no pointer records. Only a job's state proved that a later metadata file was published, and readers did not look at all.
- **Fix:** A later metadata file of that release that changes a reference is either an interrupted command or a restored pointer. Nothing tells which, so writers, queries and inputs exit 7 until `repair` records the pointer.
- **Cost:** A reader of a table that only 0.1.0 has written lists its metadata files, unless that is denied.
- **Test:** `RestoreTest.pointerFromBeforeFinalRollbackOrTagOfFirstReleaseNeedsRepair`, which replaces an expected failure.
