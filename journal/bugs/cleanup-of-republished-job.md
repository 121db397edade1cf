# A job's cleanup deleted live files if its id had been published twice

- **Found by:** an independent tester (a model), on the operator's tools.
- **Symptom:** A `delete` that 0.2.0 had expired lost its state. Its retry committed, and its cleanup deleted a manifest of the current version.
  `gc --job-id` did the same to an id that 0.1.0 had published twice.
- **Cause:** Cleanup took one snapshot's own manifests for all references to the job's files. The check of a new id looked only for data files.
- **Fix:** It reads every snapshot of the id, and all manifests of each snapshot whose parent has expired; every other reference is inherited from
  those. In a catalog, where another engine can reference any file, it reads all snapshots. An id with a referenced manifest is refused.
- **Cost:** After an expiry, each job's cleanup reads the manifests of the oldest retained version, and each new job sends one more listing. In a
  catalog, cleanup reads as many manifests as `gc` of the table.
- **Tests:** `RepublishedJobTest`, `CatalogExpiryTest.cleanupOfJobKeepsFileThatOnlyAnotherEngineReferences`.
