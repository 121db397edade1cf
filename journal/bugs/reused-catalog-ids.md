# A commit selected a schema or spec id that a rival had reassigned

- **Found by:** an independent tester (a model), who also showed a request that detects it for specs.
- **Symptom:** `ALTER TABLE ... RENAME amount TO total` returned to an unused schema. During its request a rival expired that schema, and gave its id to another. The command succeeded, and the table had the rival's column.
  With a spec, readers took the new files' partition values for those of other fields.
- **Cause:** The request selected the bare id, and no requirement covers an unused schema or spec.
- **Fix:** `ReusedIdGuard` adds the schema or spec again between two dummies, and fails unless they get the next two ids.
- **Option:** The tester's request needs one dummy. It relies on Java's builder taking an existing spec for the last added one after a dummy, which the specification does not promise.
- **Limits:** It was tested with Iceberg's own REST server only. So that no catalog refuses such a commit for ever, the try after a refused one has no guard. [What stays open](rest-requirements.md).
- **Tests:** `CatalogReusedIdTest`. Its test of specs was the expected failure of `CatalogKnownIssuesTest`, which now has the rival that swaps two ids.
