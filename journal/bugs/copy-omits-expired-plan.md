# `expire` and `gc` during a `copy` left a version of the backup without its plan

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** `copy` exited 0. On the backup, `verify --rerun` failed for that version, and its job id accepted a changed input with only a warning.
- **Cause:** The plans were copied last, and an empty listing was taken for a complete plan.
- **Fix:** Cleanup deletes a plan only after its version has expired. So the copy reads the head after the plans, and continues with that head if it lacks a copied version.
- **Cost:** One read. A source on which versions expire during every pass over the plans keeps the copy running; a further pass transfers only new files.
- **Test:** `CopyRaceTest.copiesPlanOfEveryVersionWheneverSourceIsCleaned`.
