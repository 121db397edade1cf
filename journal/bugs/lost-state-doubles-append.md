# A lost state let an expired append commit again

Found by the project; it was a known issue. After `compact` and `expire`, nothing but the state remembered the job.

**Cause.** The state was the only evidence.

**Fix.** `expire` stores a second copy at `_pointers/jobs/<id>.state`. A new plan, and a commit past an expired version, refuse an
id that has one. `copy` transfers them.

**Test.** `RestoreTest.refusesIdOfExpiredJobWithoutStateAndFiles`.

**Cost.** One PUT for each expired version, and one GET beside planning. **Not covered.** Versions that an earlier release or a
catalog expired.
