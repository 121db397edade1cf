# Every job conflicted after a partition field was renamed

- **Found by:** an independent tester (a model), on corrections and catalog tables.
- **Symptom:** Each job exited 4, also with `--restart`.
- **Cause:** Renaming adds a spec with equal fields, and the planner took the first such spec.
- **Fix:** It prefers the default spec.
- **Test:** `CatalogInheritanceTest.commitsAfterPartitionFieldIsRenamed`.
