# An Airflow task skipped the append of a refilled file

**Found by** an independent tester (a model) of the fixes of Spark and Airflow.

**Symptom.** A retry wrote its next item to the same file and appended it with the same query. So did the tasks into which a removed task was split.
They succeeded, and published nothing.

**Cause.** A committed job was reported after a comparison of its options only.

**Fix.** `compare` reports whether a pinned file now has another size or content digest. A retry, and a task that finds the job of a removed task, then fail.
They cannot append, because the file may be a correction of the published rows.

**Rejected.** `hasSameInputs`: it is also false after a new snapshot, an added or archived file, or a rewrite with equal content, so ordinary retries would fail.

**Cost.** One more comparison for such a try. A retry or a renamed task whose file was regenerated with other bytes fails, and must be marked as successful.

**Open.** The append is still skipped if the file has the same size and no content digest, or if the job's version has expired: nothing stored distinguishes that from
an ordinary retry. The first try after a clear of the job's own task writes nothing, as documented.

**Test.** `test_retry_refuses_next_item_with_same_query` and `test_split_task_refuses_next_item_with_same_query` fail without the fix. They replace two expected failures
that required a second append. The case `large-with-equal-size` is expected to fail.
