# A job staged before `SET LOCATION` failed without a remedy

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** Its commit exited 2 with "File ... does not belong to batch". Nothing was published.
- **Cause:** A job's files must lie below the table's present location, and the error did not consider that a catalog can change it.
- **Fix:** The commit is still refused. The error names that cause and `--restart`, which stages the files at the new location.
- **Test:** `CatalogSchemaTest.advisesRestartOfJobStagedBeforeLocationChange`.
