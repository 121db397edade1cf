# One write error gave a new store two ids

- **Found by:** an independent tester (a model), while looking for the cause of a test that failed now and then.
- **Symptom:** After one ENOSPC while node 0 labelled its groups, the store did not become ready, and node 0 refused to start again.
- **Cause:** `IdentityResolver` drew a new secret for each retry, although the failed try had labelled some groups with the first one. Its polling also ended on a file's presence, and not on its own result.
- **Fix:** One secret for the resolver's life, and a flag that ends the polling.
- **Test:** `StoreIdentityTest.keepsStoreIdWhenLabelingOfGroupIsRetried`.
