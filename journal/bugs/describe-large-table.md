# DESCRIBE was refused on a large table

- **Found by:** An independent tester (a model), working on ordinary use.
- **Symptom:** `query --sql "DESCRIBE t"` exited with code 2 on a cluster once the table passed 256 MB.
- **Cause:** `LocalQuery` counted every file as needed and handed the statement to a job, which accepts only a `SELECT`.
- **Fix:** It is answered from empty tables.
- **Test:** `GuardRewritesTest.describeNeedsNoFile`.
