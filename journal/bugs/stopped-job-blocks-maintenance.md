# A stopped job of another table blocked all automatic maintenance

**Found by** an independent tester (a model).

**Symptom.** After the bucket of a `--no-commit` job was deleted, every visit to an unrelated table failed.

**Cause.** Expiry loads every stopped job for the versions that it reads, and any error ended the visit.

**Fix.** A job whose bucket, table or plan is gone or damaged pins nothing. After any other error only the expiry waits for the next visit, and cleanup and compaction run.

**Test.** `OpenJobsTest`.
