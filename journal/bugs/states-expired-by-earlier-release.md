# An id that an earlier release had expired depended on one object

**Found by** the project; it was a known issue.

**Symptom.** After that state was lost, a retried append committed again.

**Cause.** Only the `expire` that dropped a version wrote the second copy of its state.

**Fix.** Every `expire` also writes the missing copies. A state that was lost before then, of a job whose files are gone, leaves no evidence:
pointer records hold no job id.

**Test.** `RestoreTest.expiryCopiesStatesThatEarlierReleaseExpired`.

**Cost.** `expire` lists the states and their copies, and reads the states of aborted and open jobs.

**Why the rest cannot be fixed.** After an overwrite, an expiry and a `gc` by 0.1.0, no snapshot or file that the table must retain names the job. Without its state, a repetition
looks like a new id, which must append. The gap in the versions shows only that some job committed. The first update by this release copies the states, as `gc` and `expire` do.
