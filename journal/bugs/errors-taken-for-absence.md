# A temporary error was taken for absence, damage or denied access

**Found by** an independent tester (a model).

**Symptom.** After one failed call, a job published 0 rows in place of 5,000, `query` answered from a restored pointer, `drop` followed a link into another table, the REST catalog
omitted a table, a table was created inside another, `verify` reported a mismatch, or an intact input was called malformed.

**Cause.** A 403 and a local I/O error had the same code, `FAILURE`, so callers that tolerate denied access tolerated every failure but an outage. `Files.isDirectory` and its kind return
false after an error. The Parquet decoders report malformed content as an `IOException`, like a failed read.

**Fix.** Denied access has the code `ACCESS_DENIED`, and a caller continues only if `ErrorCode.isConclusive`. The build forbids the queries that hide errors
(`config/forbidden-apis.txt`); `LocalFiles` replaces them. A failed read of a scratch file is unchecked, and so bypasses the decoders' handlers. Between nodes the new code is sent as
`FAILURE`, because release 0.4.0 refuses an unknown one. Creating a table still tolerates an outage of listings, on which a writer must not depend.

`drop` and `verify` confirm a HEAD's 404 with a GET, because a gateway's 404 looks the same. `copy` needs the pointer records, and `copy` and `gc` fail if the listing that checks a
pointer of release 0.1.0 does.

**Tests.** `TemporaryErrorTest`, `TableCatalogTest`, `InspectionTest`, `ChannelReadsTest`, and the static check.
