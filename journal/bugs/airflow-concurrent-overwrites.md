# Concurrent overwrites of one table failed an Airflow task

**Found by** an independent tester (a model) of the fixes of the clients, as a lead.

**Symptom.** A task overwrote three days of one table on a thread pool, and failed with "is already running with other options".

**Cause.** The writes of a try share one sequence of job ids. Each chose the same unused id, or would abort the other's job as that of an earlier try.

**Fix.** `publish_task` holds a lock for its task and table. The key is the cluster's location of the table, so another spelling has the same lock.

**Cost.** One more request for each write. Writes to different tables still run concurrently. Operators in separate processes do not share the lock.

**Test.** `test_try_overwrites_table_concurrently` failed without the fix.
