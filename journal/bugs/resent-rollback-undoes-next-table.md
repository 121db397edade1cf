# A resent `rollback` undid an insert of the next table

- **Found by:** the author of [the fix for the command](rollback-undoes-next-table.md), by reading.
- **Symptom:** The table was dropped and created again between a `rollback` request and its resend. The resend rolled the new table back.
- **Cause:** The request named only version numbers, which the new table repeated.
- **Fix:** `history` returns `tableUuid`, and `rollback` refuses a table with another one. The Python client sends it. It is optional, because requests of release 0.4.0 lack it.
- **Test:** `test_resent_rollback_spares_the_next_table`.

## A client that sends no UUID

No server can refuse the resend and keep every program that follows the manual of 0.4.0. Take `history` and `rollback` on a table, a drop, a new table with the same versions, a `history` of that table, and an identical `rollback`.
The last request may be a resend, and the second `history` another process's with the same token. Or one program has sent all four, as a nightly test does. The server gets the same bytes at the same times, and must refuse the one and obey the other.

| Option | Why it was rejected |
|---|---|
| Refuse the request where a table was dropped before | Clients of 0.4.0 could never again roll back at such a location |
| Store each applied request outside the table, and refuse its repetition on another UUID | It is the narrowest refusal, but it fails that nightly test, needs a new stored record, and misses a first request that 0.4.0 applied |
| Remember the requests in memory, or require a recent `history` | A resend usually follows a failover, which loses that memory. Any other reader's `history` would admit the resend |

The undone versions stay until they expire, so another `rollback` restores them.
