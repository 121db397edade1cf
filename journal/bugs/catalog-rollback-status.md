# A job's status ignored an expiry or a cherry-pick after a rollback

- **Found by:** an independent tester (a model), on the clients.
- **Symptom:** In a catalog table, a cleared Airflow append omitted a rolled-back day after an expiry, and doubled it after
  `cherrypick_snapshot`.
- **Cause:** Only the parent links of retained snapshots were followed.
- **Fix:** Each job's snapshot records the rolled-back versions, as outside a catalog, and `CatalogAncestry` subtracts those that a
  cherry-pick restored.
- **Test:** `CatalogEvidenceTest.jobStaysRolledBackAfterExpiry`, `cherryPickRestoresJob`.
- **Cost and limits:** If the rollback's neighbors have expired and no retained job's snapshot recorded it, the job counts as committed: the
  table then looks the same as after a delete. A table property was rejected, because it would outlive the evidence of a later restore, and
  double rows.
