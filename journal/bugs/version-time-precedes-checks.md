# Time travel showed a version before its publication

- **Found by:** an independent tester (a model).
- **Symptom:** `AT (TIMESTAMP => T)` returned a version whose checks were still running at T.
- **Cause:** The snapshot got its time before the checks.
- **Fix:** The metadata file is written after the checks, with a new time, which also corrects other engines' time travel. Reading the pointer records would have corrected only Stagewrite's, and only for 100 updates. A commit with checks takes one more round trip. A commit that stalls after its intent keeps the intent's time.
- **Test:** `DelayedCommitTest.versionHasTimeAfterItsChecks`.
