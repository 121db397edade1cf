# `JOB_UNDONE` named release 0.4.0 for a script that it never ran

- **Found by:** the project, by reading.
- **Symptom:** After a drop, a repeated `CREATE TABLE IF NOT EXISTS` failed correctly, but said that release 0.4.0 may have skipped it.
- **Cause:** The message depended on the statement's condition, and not on the version of the script's record.
- **Fix:** Only a record of format version 3 gives that message.
- **Test:** `ScriptOutcomeTest.undoneCreationInACurrentRecordIsNotBlamedOnAnEarlierRelease`.
