# A repair failed with "is already stored"

**Found by** a model that read the logs of a promise check.

**Symptom.** The warning, and a body that counted as missing for 2 s.

**Cause.** The body's upload ended during the repair's copy.

**Fix.** The repair ends without a failure.

**Test.** `BodyMaintenanceTest.repairSucceedsIfUploadEndsDuringCopy`. In that class, `reclaimsGarbageButNotUploadInProgress` timed out if a slow replica was dropped from its upload, which isolating one reproduced. Its first append now fits in the window.
