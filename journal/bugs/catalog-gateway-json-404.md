# A gateway's 404 in Google's JSON format was taken for a dropped catalog table

**Found by** an independent tester (a model) of the clients and connectors. It was a gap in [an earlier fix](catalog-gateway-404.md).

**Symptom.** The retry of a committed append was told to use another job id, which would have doubled its rows. `history` listed no versions.

**Cause.** Iceberg's parser needs only `error.code`, which such a body has.

**Fix.** `TableErrorHandler` takes a 404 without `error.type` for an outage. The REST specification requires that field, but fixes no values.
Accepting only `NoSuchTableException` and `NoSuchNamespaceException` was rejected. Only Iceberg's server was run; the rest is from sources and reports:

| Catalog | `error.type` of a 404 for a table |
|---|---|
| Iceberg's server, Nessie | `NoSuchTableException` |
| Polaris, Gravitino | The exception's class name |
| Lakekeeper | Always present |
| Unity Catalog | `BaseException` in some versions |
| Glue | `NoSuchIcebergTableException` for a table of another format; no sample was found for a missing one |
| BigLake | No sample was found. A recorded 400 has Google's format, without a type. Its tables are at `gs://` locations, which are refused anyway |

**Cost.** A catalog that omits the type needs another engine to create the table. A gateway that sends both `error.code` 404 and an `error.type` still reads as the catalog.

**Test.** Two new cases of `CatalogOutageTest.notFoundOfGatewayIsNoAbsence` failed without the fix. That class's mock catalog omitted the type, and now sends one.
