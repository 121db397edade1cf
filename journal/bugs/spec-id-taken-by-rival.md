# A job's manifests stated a rival's spec id

- **Found by:** a review of the specification and the journal; an independent tester (a model) reproduced it.
- **Symptom:** Another engine added a spec during a commit. The table got that spec, and a filtered scan missed a row.
- **Cause:** No REST requirement covers the set of specs, and the catalog gave the job's spec another id.
- **Fix:** The request makes its new spec the default, and removes the 100 ids above the expected one. If the catalog assigned one of those,
  it refuses to remove its default spec, and the job conflicts. Committing the spec first was rejected: a spec on a new column cannot
  precede its schema.
- **Test:** `CatalogInheritanceTest.refusesSpecIdThatRivalTookDuringCommit`.
- **Cost and limits:** An overwrite that adds a spec needs a catalog that knows `remove-partition-specs`.
