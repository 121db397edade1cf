# A rewrite erased a column that a rollback had restored

- **Found by:** an independent checker (a model), by reading the conflict rules for [the promise check](../promise-check.md).
- **Symptom:** A column is dropped, an `UPDATE`, `DELETE` or compaction is planned, and a rollback restores the column. The job then committed, and the column was NULL in every row that it wrote.
- **Cause:** Rule 18 compared only files, which a drop and its rollback leave as they are. The schema check took the restored column for an added one.
- **Fix:** If the table has a column that the job lacks, the head must descend from the job's base. Schema ids cannot tell the cases apart, because Iceberg reuses the id of an equal schema.
- **Test:** `WriteStatementTest.rewriteKeepsAColumnThatARollbackRestores`.
