# A delayed `rollback` undid an insert of the next table

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** The pointer update of a `rollback` was delayed across `DROP; CREATE; INSERT`. It exited 0, and the new table was empty.
- **Cause:** After a refused update it tried again, and compared only version numbers, which the new table repeated. `expire` and `tag` compared nothing.
- **Fix:** Every try of these commands requires the UUID of the first head that the command read.
- **Later:** [A resent HTTP request could do the same](resent-rollback-undoes-next-table.md).
- **Test:** `ReplacedTableTest.changeOfVersionsSparesNextTable`.
