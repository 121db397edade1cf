# A dynamic overwrite that reads two versions makes the older read current

- **Found by:** an independent tester (a model) of the last fixes. It is open, and no fix was tried.
- **Symptom:** Spark checkpoints a table, a rival appends, and a dynamic overwrite joins the checkpoint with the current table. A full overwrite from the checkpoint alone then removes the rival's row.
- **Cause:** `JobWrite.commit` records the dynamic overwrite as the successor of every version that it read.
- **Test:** `FallbackSelfReadTest.dynamicOverwriteOfTwoVersionsDoesNotRenewTheOlderRead` is expected to fail.
