# A node never replaced an expired catalog token

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a short outage of the token endpoint, or one token's lifetime at a server without token exchange, every cluster job on a catalog table exited 2.

**Cause.** `CatalogClient` kept its first session, and Iceberg's background refresh stops after one failure.

**Fix.** With `credential`, status 401, 403 or 419 opens a new session, and the request is repeated once.

**Test.** `CatalogOutageTest.replacesExpiredToken` and `outageOfTokenEndpointIsRetryable` failed without the fix.
