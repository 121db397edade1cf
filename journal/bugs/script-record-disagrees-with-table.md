# A repeated script trusted its record, or could never finish

- **Found by:** four independent testers (models), separately.
- **Symptoms:**
  - A repeated script said "committed" and wrote nothing after a rollback, after a restore that lacked its version, and after its input file was replaced.
  - After its record was lost, `DROP TABLE IF EXISTS` dropped the restored table.
  - A statement that had committed before its end was recorded was refused for ever, if its source table changed or if it had stored the table's first check.
  - A failover during the commit of a write that precedes a `DROP TABLE` gave exit code 2.
  - An id of 126 characters failed at the tenth statement.
- **Cause:** The record and the job's state each answered alone. The record was never compared with a table. An unrecorded commit went through `run`'s rules, which compare every input, and options that depend on the table's present checks.
- **Fix:** The record lists the statements that published in each table, and forgets a table when the script starts to drop it. A skipped statement is confirmed by its table (`PublishedStatements`), or fails with `JOB_UNDONE`.
  A statement whose job is stored is continued from that job: a committed one is recorded, and an open one is resumed with the options that it has.
- **Options:**
  - Deriving each finished statement's table from its text needs no new property, but cannot tell a skipped `IF NOT EXISTS` from a lost job, and needs an engine.
  - Storing each commit's whole result would make the record of a long script grow by about 150 bytes a statement, in place of 5.
  - Returning the phase `ROLLED_BACK` without an error lets a client that ignores the phase run the later statements.
- **A first version was wrong:** it took a state that was still COMMITTING, as it is for a moment after each commit, for a restored table. A test failed once under load. Such a commit is now completed first.
- **Cost:** One more read of the job's state for each write, and one for each later statement before a `DROP TABLE`. A [later fix](script-record-names-locations.md) takes the tables from the text.
- **Tests:** `ScriptOutcomeTest`. It replaces `ScriptRetryTest.repetitionReportsARollback`, which expected success with the phase `ROLLED_BACK`.
