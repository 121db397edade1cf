# A refused `copy` had replaced the state of its target's own job

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** During a slow copy, a job id that the source also had was committed in the target. `copy` exited 4, but the target was then refused as damaged.
  `repair --accept-pointer` listed the job as discarded although its rows were there, and a new run of it doubled them.
- **Cause:** The copy checked the target's states only at its start, and replaced every differing one before its pointer update. The repair believed a state that contradicted its job's snapshot.
- **Fix:** A state is replaced only by one of the same plan, or if neither is committed; any other is a conflict. An ended state never changes its plan, so the write needs no condition.
  The repair rebuilds a contradicting state from the snapshot.
- **Option:** Repeating the first check misses a job that has the same version number in both tables.
- **Test:** `CopyRaceTest.keepsStateOfJobThatTargetCommitsAtAnyRequest` and `repairRebuildsStateOfAnotherCopyForJobThatTheTableHas`.
