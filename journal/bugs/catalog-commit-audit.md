# A job reported success for a version that a rival had damaged during the catalog's request

- **Found by:** the project; they were four known issues.
- **Symptom:** During the request, another engine stored a check that the rows violate, deleted a staged file, or gave the commit's spec id or schema id to other fields. The job exited 0.
- **Cause:** The REST protocol has no requirement on properties, on unused ids or on files. The earlier argument, that the race cannot be prevented, holds. It overlooked that all four remain visible afterwards.
- **Fix:** Rule 31. `CommitAuditor` runs before the result is announced, also after a lost response. The defect is stored in the job's result, so a retry fails too.
- **A mistake before release:** The first version took a missing staged manifest for a defect, although a successor's cleanup deletes those. Only the published snapshot's own files now decide.
- **Rejected:** Reporting the job as failed without a result: a scheduler would then append again under another id. An automatic rollback: it races with another engine's expiry (rule 23).
- **Cost:** For each commit to a catalog, one load of the table, one read of the job's manifests, and up to 1,000 file checks, after the version is visible.
- **What remains:** Nobody audits a commit whose process dies, or cannot reach the catalog, between its request and the audit, or that a successor completes. A cleaner can also delete a file after the audit,
  or in a large job within the age limit of its file checks. A check is not run if another commit already follows.
- **Tests:** `CatalogAuditTest` and `CatalogCreationTest.checkThatArrivesDuringACommitDecidesTheOutcome`. Three of its cases were expected failures before.
