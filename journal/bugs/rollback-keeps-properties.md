# Rollback did not undo ALTER TABLE SET

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback, a removed check stayed removed, a check on an undone column refused every write, and automatic expiry stayed on.
- **Cause:** Properties belong to the table, and no version recorded them.
- **Fix:** Each manifest list records them in its header, and `rollback` restores those that endanger no data. The snapshot summary was rejected, because each metadata file would repeat every check for each snapshot.
- **Test:** `PropertyRollbackTest`.
