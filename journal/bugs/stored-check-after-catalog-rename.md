# A stored check read an input after its table was renamed

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** After a rename in a catalog, a stored check bound the former name to the job's input, and a repeated id was published. Without such an input, every job was refused.
- **Cause:** `StoredChecks.readFormerNames` knew only the names that `copy` records.
- **Fix:** It also returns the names in `stagewrite.state-paths`, which every commit to a catalog records. Release 0.2.0 recorded none, so a name under which only that release committed stays unknown; [a later fix](copied-check-reads-source-table.md) refuses the usual form of that.
- **Test:** `CatalogCorrectionTest.storedCheckReadsRenamedTableUnderFormerName`.
