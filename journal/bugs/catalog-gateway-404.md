# A gateway's 404 was taken for a dropped catalog table

**Found by** an independent tester (a model) of the clients.

**Symptom.** The retry of a committed append was told to use another job id, which would have doubled its rows.

**Cause.** Iceberg's error handlers report every 404 as a missing table or namespace.

**Fix.** For loads, creations and commits, `TableErrorHandler` takes a 404 without Iceberg's error body for an outage. [A later fix](catalog-gateway-json-404.md) also requires a `type` in it.

**Test.** `CatalogOutageTest.notFoundOfGatewayIsNoAbsence` failed in all three cases without the fix.
