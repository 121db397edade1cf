# `base` had an old schema, or was another version

- **Found by:** independent testers (models), on corrections and on histories.
- **Symptom:** A valid check failed to bind after another engine renamed a column. `query --job-id` showed the planned base of an overwrite
  that had replaced a later version.
- **Cause:** `base` was read with its snapshot's schema, and a snapshot without a parent fell back to the plan's base.
- **Fix:** A check reads `base` with the head's schema. For a committed job, the snapshot log gives the replaced version, and `base` is
  refused if it is unknown.
- **Test:** `ForeignFileCorrectionTest.checkReadsBaseWithCurrentSchema`,
  `CorrectionSafetyTest.queryOfCommittedOverwriteSeesReplacedVersionAsBase`.
