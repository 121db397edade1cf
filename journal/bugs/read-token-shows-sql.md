# The read token showed each job's SQL

**Found by** the developers (models), as a known limit.

**Symptom.** A dashboard with the catalog's token and the narrow AWS policy of `docs/deployment.md` could read every job's SQL.

**Cause.** One token opens the catalog, the status page and the profiles.

**Fix.** Unless a request has the full token, `SqlRedactor` empties a profile's `sql`, and cuts DuckDB's excerpt, a check's text and rows, and the condition of `--where` from every failure. A second tester found that the first fix missed the condition, and checks that do not bind. A standby forwards the client's own credential.

**Test.** `StatusPageTest.showsSqlOnlyWithTheFullToken` and `omitsSqlFromFailuresForTheReadToken` failed with the SQL in the response. Two tests that read the SQL with the read token now use the full token for it.

**Cost and limits.** A program that read `sql` with the read token needs the full token. An error can still name a column or a value, and a stored check is a property of its table. The bundled store's reader key reads the stored plans, which hold the SQL.
