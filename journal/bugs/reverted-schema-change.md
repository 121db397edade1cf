# A commit reverted another engine's schema change

- **Found by:** an independent tester (a model), on corrections and catalog tables.
- **Symptom:** An open append removed a new identifier field, NOT NULL and comments.
- **Cause:** The commit installed the job's planned schema whenever that could read the table's.
- **Fix:** `SchemaMerger` keeps the head's comments, defaults and, except in an overwrite, field order. A job conflicts if its nullable
  column has become required; an overwrite only for a catalog table's identifier field.
- **Test:** `CatalogInheritanceTest.openJobConflictsWithNewIdentifierField`, `openJobThatAddsColumnKeepsNewCommentAndDefault`.
