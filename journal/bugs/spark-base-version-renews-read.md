# A dynamic overwrite with `base-version` made an outdated read current

- **Found by:** an independent tester (a model) of the fixes of Spark and Airflow.
- **Symptom:** Spark checkpointed a table, a rival appended, and Spark overwrote another partition from constants with `base-version`. An overwrite from the checkpoint then removed the rival's row.
- **Cause:** The dynamic overwrite directly followed its explicit base, so it was recorded as the successor of the version that was read.
- **Fix:** It is a successor only if it directly follows the version that was read.
- **Test:** `FallbackSelfReadTest.dynamicOverwriteWithBaseVersionDoesNotRenewAnEarlierRead` failed without the fix.
