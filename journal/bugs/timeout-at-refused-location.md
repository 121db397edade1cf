# A timeout or abort did not end planning at a refused location

**Found by** an independent tester (a model) of the fixes of the nodes. It was a regression of [the check of a location](table-in-foreign-location.md).

**Symptom.** With a namespace as `--table`, a job with `--timeout 3s` still planned after 30 s, and an abort answered 400.

**Cause.** No state may be stored there, and the coordinator ended a job only after it had stored one.

**Fix.** `ManagedJob.abortUnopenedJob` ends the submission with the location's refusal.

**Test.** `ChildProcessesTest.timeoutOrAbortStopsPlanningAtRefusedLocation`. Both cases failed without the fix.
