# A stored check that was set during a commit was skipped

- **Found by:** an independent tester (a model), on other testers' leads.
- **Symptom:** A job published a row that the check forbids.
- **Cause:** The checks were listed once, and no REST requirement covers properties.
- **Fix:** The committer loads the table again after its checks, and starts again if the list has changed.
- **Test:** `CatalogEvidenceTest.storedCheckThatIsSetDuringOtherChecksIsRun`.
- **Cost and limits:** One more load for each commit to a catalog. A check that is set between that load and the request is still missed,
  which the REST protocol cannot prevent.
