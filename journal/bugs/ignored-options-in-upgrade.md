# An older coordinator ignored a new client's options

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A coordinator of 0.1.0 dropped `--restart` and `--input-version`, and `run` exited 0 with other rows.

**Cause.** Its decoder ignores unknown properties, and the path of `submit` had not changed.

**Fix.** Clients use `/api/v2`, which older coordinators answer with 404 before they start anything. The client then exits 2 and names the order of the upgrade. `/api/v1` serves older clients.

**Test.** `SubmissionOutcomeTest.refusesCoordinatorOfEarlierRelease`.
