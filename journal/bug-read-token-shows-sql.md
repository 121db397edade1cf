# The read token showed each job's SQL

**Found by** the developers (models), as a known limit.

**Symptom.** A dashboard with the catalog's token and the narrow AWS policy of `docs/deployment.md` could read every job's SQL.

**Cause.** One token opens the catalog, the status page and the profiles.

**Fix.** A profile has an empty `sql` unless the request has the full token. A standby forwards the client's own credential.

**Test.** `StatusPageTest.showsSqlOnlyWithTheFullToken` failed with the SQL in the response. Two tests that read the SQL with the read token now use the full token for it.

**Cost and limits.** A program that read `sql` with the read token needs the full token. An error can still quote a part of a query, and a stored check is a property of its table. The bundled store's reader key reads the stored plans, which hold the SQL.
