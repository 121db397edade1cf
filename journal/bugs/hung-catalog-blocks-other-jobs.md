# A hung catalog blocked the planning of other jobs

- **Found by:** an independent tester (a model) of the clients and connectors. Release 0.2.0 has it too.
- **Symptom:** After 40 submissions for a catalog that never answered, a job without a catalog was still being planned after 150 s.
- **Cause:** All 32 planners waited for the lock of the catalog's connection, and each then held it for its own timeout of 60 s.
- **Fix:** A thread that waited through two timeouts shares the second. Sharing the first let one lost request fail every waiting job, as another tester found.
- **Limit:** Each 32 queued jobs of a hung catalog still delay other jobs by two timeouts.
- **Test:** `CatalogOutageTest.waitingThreadsShareTimeoutOfConnection` failed without the fix.
