# A rolled-back job read as committed once the rollback's target had expired

- **Found by:** the project; it was a known issue, left by [an earlier fix](catalog-rollback-status.md).
- **Cause:** `CatalogAncestry` stopped at the oldest retained snapshot, because it did not know the version of that snapshot's parent.
- **Fix:** A manifest that the snapshot inherited from its parent states that version. The versions between the two were rolled back, and the
  next job's snapshot records them.
- **Cost:** One GET of a manifest list for each commit to a catalog table, and for each status.
- **Impossible:** If the first snapshot after the rollback has expired too, or has no manifest of its parent, and no job committed meanwhile.
  "Append 2, roll back, append 3, append 4" and "append 2, replace its rows in 3, append 4" then leave the same snapshot 4, with the manifests of 1,
  3 and 4. Earlier metadata files would differ, but a catalog need not keep or expose them.
- **Tests:** `CatalogExpiryTest.rollbackIsKnownFromManifestOfExpiredParent`; `CatalogKnownIssuesTest.rollbackThatNoJobRecordedIsKnownAfterExpiry`
  is expected to fail.
