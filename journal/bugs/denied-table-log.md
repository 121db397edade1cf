# A prefix inside a table was read if the table's log could not be listed

- **Found by:** the project; it was a known issue.
- **Cause:** `TableDirectories` gave up after one denied listing of `_delta_log`, `.hoodie` or `_spark_metadata`, although other requests could
  show the table.
- **Fix:** After a denial it asks for the log's well-known files, such as `_last_checkpoint`, and lists the log's parent.
- **Cost:** Up to three more requests for each denied probe, and more pages if the parent is large.
- **Impossible:** Credentials for the prefix alone get 403 for all of these, whether or not a table exists. A refusal would
  [refuse every plain Spark export](prefix-evidence.md) with such credentials.
- **Test:** `DeniedTableMarkerTest`, which also has the expected failure.
