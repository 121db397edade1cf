# A worker kept the expired credentials of an input that was swapped by renames

**Found by** an independent tester (a model) of the fixes of tables. It was a gap in [an earlier fix](recreated-input-without-credentials.md).

**Symptom.** The job retried `ExpiredToken` for ever. **Cause.** The location's credentials were refreshed under the table's former name.

**Fix.** `loadCredentials` counts only the grants that came last with the input's name.

**Test.** `CatalogResponseTest.loadsTableAgainWhoseCredentialsCameWithAnotherName` saw no request without the fix.
