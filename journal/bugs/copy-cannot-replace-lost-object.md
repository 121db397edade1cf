# `copy` stopped at a backup's object that the store had lost

- **Found by:** an independent tester (a model), on the operator's tools.
- **Symptom:** Every `copy` exited with 7 once the bundled store answered 410 for a file of the target.
- **Cause:** The [comparison with the target](copy-keeps-damaged-file.md) let that error escape.
- **Fix:** A data file, manifest or list that is reported as corrupt is transferred again.
- **Test:** `TableCopierTest.objectThatTargetReportsAsLostIsCopiedAgain`, which failed for all three.
