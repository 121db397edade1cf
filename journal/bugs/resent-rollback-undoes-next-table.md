# A resent `rollback` undid an insert of the next table

- **Found by:** the author of [the fix for the command](rollback-undoes-next-table.md), by reading.
- **Symptom:** The table was dropped and created again between a `rollback` request and its resend. The resend rolled the new table back.
- **Cause:** The request named only version numbers, which the new table repeated.
- **Fix:** `history` returns `tableUuid`, and `rollback` refuses a table with another one. The Python client sends it. It is optional, because requests of release 0.4.0 lack it.
- **Test:** `test_resent_rollback_spares_the_next_table`.
