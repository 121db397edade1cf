# Check against Iceberg, Spark and S3, and of the peer ports

This does what [input-and-contract-check.md](input-and-contract-check.md) left: it compares the code
with specifications and sources, and sends invalid requests to running peer ports. Each fault was
reproduced before it was fixed, except the two marked "by reading".

The first guess was that the hand-written metadata and manifest list would be wrong. They had one
minor fault. The wrong results were in reading other writers' tables, and where the code trusted a
library: Iceberg Java itself departs from the specification in three of the cases below.

## Iceberg

Sources: apache/iceberg at f7ea01160a. Opened: the sections of `format/spec.md` on schema evolution,
column projection and partition evolution; the paging and separator rules of the OpenAPI file;
`Conversions`, `RESTUtil` and `ResourcePaths`. The fields of metadata, snapshots, refs, summaries,
manifest lists and manifests were reviewed in the code and read back by Iceberg's library
(`IcebergContractTest`), but not compared row by row with the specification's tables.

| Fault | Cause | Fix |
|---|---|---|
| `café` read as `caf\xC3\xA9` | Iceberg takes types from the table, DuckDB from the file. The string had no annotation | `IcebergAnnotations` gives each leaf the table's type |
| Nested timestamps moved by the job's time zone | The same; only top-level columns were handled | The same. INT96 takes no annotation, so its column is rebuilt in SQL |
| A stored column of an imported file replaced its identity partition value | The specification has the opposite order | The partition value wins |
| Nested fields of an imported file were matched by name, against the name mapping | Only the retained schemas were searched for a renaming | Refused if the mapping differs from the schema |
| `id > -2147483648` returned no rows under `truncate(10, id)` | Iceberg's projection overflows | Such a filter does not prune |
| A filter lost files after a version 3 promotion from date to timestamp | Iceberg reads 4-byte bounds as microseconds | Such bounds do not prune |
| Format version 4, which is not adopted, was accepted (by reading) | The library parses it | Refused |
| The `files` metadata table failed after an overwrite from `bucket(4, x)` to `bucket(8, x)` | Two field ids were named `x_bucket` | The older one is renamed |

No fault: inherited snapshot ids and sequence numbers in a rewritten manifest; seven changes of
partitioning, each with a rollback; inputs of versions 1 to 3 with a removed partition field; identity
values of 13 types that the files lack; the refusal of initial defaults.

The REST catalog had no fault. pyiceberg listed and loaded names with spaces, `+`, `%2F`, `;`, `?`, `#`
and `é`. The catalog ignores `pageToken` and returns everything, as a server without paging must.

## Spark

Sources: `DAGScheduler`, `MapOutputTracker`, `ShuffleExchangeExec` and `WriteToDataSourceV2Exec` of
4.1.3. The tests are in `SparkContractTest` and `ParquetEncodingTest`.

| Fault | Cause | Fix |
|---|---|---|
| After a fetch failure, 1,975 rows were published, 1,616 of them distinct, instead of 2,000 | A shuffle takes its checksum settings when it is planned, as by `javaRDD()`. The guard read the session's settings, and the docs only warned | The guard asks the scheduler about each shuffle that the writing stage reads |
| `1969-12-31 00:00:00.999999` went to the partition of December 30, and `truncate` overflowed silently | Only the query writer corrected Iceberg's transforms | Both use `PartitionTransform` |
| `weight > 5` missed a NaN | The file had bounds without it, and Spark orders NaN last | No bounds for a column with NaN, as in the query writer |
| Executors did not get `AWS_ENDPOINT_URL_S3` or `AWS_DEFAULT_REGION`, so they would address AWS (by reading) | The list of variables was incomplete | Both are sent |

The first fix costs a deterministic write over an unchecked shuffle its recovery from a fetch failure.
A mix inside an earlier stage still cannot be seen; it makes Spark's own `collect()` wrong too.

No fault: Spark reports one result for each partition, so the commit coordinator is not needed; it
aborts a stage whose old attempt succeeds after a checksum mismatch; an exception in
`onDataWriterCommit` or `commit` reaches `abort`; a query without partitions runs one empty task. The
type mapping was only reviewed.

## S3

Nothing ran against AWS. The Java SDK's source jars were not available. The API documentation of
`CompleteMultipartUpload` was opened; the other behaviours were reviewed without a source.
`AwsBehaviorTest` uses a local stub.

| Fault | Fix |
|---|---|
| An expired token on a large upload was reported as `Broken pipe`, after the whole retry timeout | After a broken connection the next attempt sends `Expect: 100-continue`. Sending it always would cost a round trip for each file |
| A completion that sends 200 first and its result later timed out | The allowance for the written bytes also applies to the response body |
| A first attempt that lasted longer than the retry timeout was never retried | The timeout counts from the first failure |

No fault in tests: key encoding, new credentials for each attempt, 503, and the advice for a 301.
Earlier tests cover 200 with an error document, clock skew and virtual-host names. Parts of 4 GiB and
deletes of 1,000 keys are within S3's limits.

## Peer ports

Three processes with `-Xmx192m` got about 300 requests a run, on both ports of each node, with and
without TLS. All 16 stored objects were read through every node after each phase. Missing, wrong and
another node's tokens, the wrong protocol, malformed HTTP and truncated messages did no harm. Every
fault needed a valid token. `PeerPortTest` repeats the main cases in one process.

| Request | Before | Now |
|---|---|---|
| `WRITE_KEYS` of one invalid byte | Committed; the group failed on all nodes, also after a restart | Decoded and validated before the log |
| `WRITE_BODY` with the id of a stored body | 200, and the intact copy was replaced | Only a damaged copy is replaced |
| A message of 400 MB | The heap was exhausted | 413 above 16 MiB; 411 without a length |
| `READ_KEYS` of 15 million empty keys in 15 MB | The heap was exhausted, even with the size limit | Limits on tokens, keys and listing length |
| A body longer than its id states | Written whole, then refused | Refused at the first excess chunk |
| An unknown path | 503 with an exception's name | 404 |

## Left

- A well-formed Raft message with a valid token is trusted.
- A file that lacks its nested identity partition field read it as NULL. It is now refused, not filled in.
- DuckDB takes a two-level list of one-field structs for a list of values, so its batch fails.
- Iceberg Java clients from before its commit 6585738915 encode a space in a name as `+`, which the
  catalog takes literally, as RFC 3986 does.
- Proxies, redirects and buckets of two regions are not supported. A 409 or `NoSuchUpload` on a
  completion does not restart the upload; the batch is run again.

## Second check: version 3, corrections and catalogs (0.2.0)

Sources: apache/iceberg at f7ea01160a. Opened: the sections of `format/spec.md` on row lineage, row id and sequence number
inheritance, sorting and deletion vectors; `updateTable` and `LoadTableResult` of the OpenAPI file; `ManifestReader`,
`TableMetadata.Builder`, `ErrorHandlers` and `ContentFileUtil`. For S3, excerpts of AWS's pages on conditional writes.

The first guess was that row ids would collide after an upgrade or a merge of manifests. They did not. The faults were again in
what other engines had put into a table.

| Fault | Cause | Fix |
|---|---|---|
| An upsert that added a column removed the table's `identifier-field-ids`, by which other engines upsert | Every new schema was built from the columns alone | The commit keeps them, and a SQL overwrite keeps them required |
| An overwrite removed column comments and defaults (by reading) | It took only the id from the table's field | It starts from the table's field |
| Spark's version 2 position delete files stayed after their data files were rewritten. No row was wrong | They name the data file only in their bounds | `ContentFileUtil` finds it |
| `scan-planning-mode=server`, which a client must obey, was ignored (by reading) | | Refused |
| A wrong catalog path or a malformed `rest.*` value was not reported as invalid input | | Exit code 2 |
| An invalid percent escape in a query string gave status 500 | Only the path was validated | 400 |

No fault, in runs by hand on tables of up to 109 rows:

- Spark 4.1.3 read a version 3 table after an upgrade within an upsert, nine concurrent appends, a delete, a sorted compaction, a
  rollback to a version 2 snapshot and an append. Counts and sums were right, and row ids were unique. A tracked row kept its id and
  sequence number until its file was rewritten. pyiceberg 0.11.1 read the right count from all 14 snapshots.
- In a catalog table, Spark's position deletes, deletion vectors, `UPDATE`, `rewrite_manifests` and `rewrite_data_files` alternated with
  our corrections. Spark's branch survived an overwrite and `gc`.
- pyiceberg read nanosecond values exactly. The bucket of the specification's `timestamptz_ns` example and the hour of -1 ns were right.
- Rewrites kept nested nanoseconds, `fixed`, an initial default, and a sort order with a transform, also after a partition column was
  dropped. A delete from a table with a `variant` column was refused.

No fault, by reading: the scopes and sequence numbers of equality deletes; the explicit sequence numbers of existing and deleted
entries; the commit's requirements; 500, 502 and 504 as unknown outcomes; S3's 409 and 412 on conditional writes. Nothing ran against AWS.

Left:

- A rewrite gives unchanged rows new row ids. The specification lets an engine model a change as a delete and an insert, but says that
  a moved row should keep its id. That needs two hidden columns in the scan, the exchanges and the encoder.
- Sorted files have `sort_order_id` 0, so readers cannot rely on their order.
- `total-files-size` still counts removed delete files. A full overwrite drops delete manifests without listing their entries.
- A table's own `token` and `read-restrictions` are ignored. Iceberg 1.12.0's `LoadTableResponse` does not expose the latter.
