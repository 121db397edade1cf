# `copy` continued after a drop of its target

- **Found by:** an independent tester (a model).
- **Symptom:** A backup was dropped while `copy` transferred files. The copy then stored the source's job states in the next table there, which exited 7 until `repair`.
  A first copy could also exit 0 with a pointer and no files.
- **Cause:** It read the target's tombstone and states only at its start, and replaced states unconditionally.
- **Fix:** It reads the drop marker and the tombstone before each change of a state, between its metadata file and the pointer update, and at its end. After a drop it exits 4.
  A replacement of a state has the ETag that was read before that check.
- **Cost:** Two or three reads for each state that it writes.
- **What remains:** A request that creates or deletes a state, and is delayed across the whole drop, as for a job's state (`late_request_outlives_drop`). `model/drop.pml` does not have these checks.
- **Test:** `RepeatedRequestTest.copyThatPausesAcrossADropSparesNextTable`.
