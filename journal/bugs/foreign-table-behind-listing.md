# `drop` and `gc` deleted another engine's metadata after an incomplete listing

- **Found by:** reading the fix of [a table in a foreign location](table-in-foreign-location.md).
- **Symptom:** A job accepted the location of another engine's table whose first 1,000 metadata objects were manifests, or whose listing failed.
  `gc` and `drop` then deleted that table's metadata file.
- **Cause:** `NewTableChecker.checkOwner` read one page and ignored every error, and both commands trusted a file's name.
- **Fix:** The check reads all pages, and once it has seen a metadata file, every error stops the job. A job must still commit while listings fail
  (`CommitterTest.commitsWhileListingsFail`), so the check alone cannot suffice: `gc` and `drop` now read each metadata file before they delete
  it. They keep and report a valid one that names no manifest list of Stagewrite's (`ForeignMetadata`).
- **Cost:** One GET for each metadata file that `drop`, or `gc` of a whole table, deletes.
- **Test:** `ForeignTableTest`.

The first form of this fix made `drop` repeat for ever, because a kept file counted as found. `ForeignTableTest` hung on it in a full test run.
That run also showed a `NullPointerException` in `PointerHistory` for another engine's table without a snapshot.
