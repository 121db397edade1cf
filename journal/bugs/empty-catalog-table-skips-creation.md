# `CREATE TABLE IF NOT EXISTS ... AS` skipped the table that it had left empty

- **Found by:** an independent tester (a model).
- **Symptom:** After a kill, a failover or a failed batch inside that statement on a catalog's table, the repetition succeeded, and the table had no rows. Without `IF NOT EXISTS`, it was refused for ever.
- **Cause:** A catalog assigns a table's location, so a job creates the table when it opens. The statement was then planned again, and found it.
- **Fix:** Such a table gets the property `stagewrite.created-by-job`, which the first commit removes, and does not exist for `CREATE TABLE` until something is published in it. A statement's own commit does not count either.
  If a rival publishes first, `IF NOT EXISTS` is skipped and its job is aborted.
- **Options:** Recognizing only the statement's own job misses a crash before the job's state is stored, and the common retry without a job id. It remains for tables that release 0.4.0 created.
  Treating every table without a snapshot as absent would replace one that another engine has just declared.
- **Test:** `CatalogCreationTest`.
