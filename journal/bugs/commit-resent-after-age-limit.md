# A commit was resent after the age limit

- **Found by:** an independent tester (a model), on other testers' leads.
- **Symptom:** After `Retry-After`, a job was published past `job-age-limit`.
- **Cause:** Iceberg's HTTP client waits and resends below the check of the limit.
- **Fix:** The request's thread is interrupted at the limit, and the commit is then resolved as any other without an answer.
- **Test:** `CatalogResponseTest.timeoutEndsWaitForRetryAfter`.
