# Access defaults

The reader key could read a `--parameter` value from a stored plan, and a program with only the S3 secret could join a store.

**Reader key.** A list of denied directories would expose every record type that is added later, so the store allows only Iceberg's file
suffixes below `data/` or `metadata/`, and the pointer records. Looking up the table's pointer for each request was rejected: it doubles the
reads, and a catalog table has no pointer. So a Parquet file below any directory `data/` is readable, and listings still show keys and sizes.

**Network.** Signing request bodies would protect them against changes but not against reading, and tokens would still be sent in clear text.
A node beyond loopback therefore needs TLS, or the operator's statement that the network is trusted.

`STAGEWRITE_ALLOWED_LOCATIONS` keeps its default, because `STAGEWRITE_TOKEN` is the administrator's credential.
