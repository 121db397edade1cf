# pyiceberg could not delete from a catalog table after a job had written it

**Found by** an independent tester (a model) of corrections and catalogs.

**Symptom.** "Only entries with status ADDED can have null sequence number".

**Cause.** Our entries inherit their snapshot id, which is valid. pyiceberg 0.11.1 writes the inherited id into the status.

**Fix.** A commit to a catalog copies its staged manifests with the id stated (`AddedManifests`), once for all its tries. Deriving the id from
the plan would need no copy, and was rejected: a committer of 0.2.0 would publish those manifests under another id, and incremental readers
would skip their files.

**Test.** `CatalogInheritanceTest.addedEntriesStateTheirSnapshotIdAlsoAfterLostRace`.

**Cost.** Such a commit reads and writes each new manifest once more. Not timed; other tables are unaffected.
