# `jobs` omitted a job whose state was being rewritten

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** With stale listings, `list_job_ids` lacked a long-committed job while `expire` ran. Airflow finds its earlier jobs in that list.
- **Cause:** The operation waited once for the staleness bound and listed the states. A state is mutable, and a stale listing hides a key after each write.
- **Fix:** It also reads the state of each job that has a snapshot before the wait, or a plan after it. That costs one read of the head and one listing.
- **Test:** `JobListTest`.
