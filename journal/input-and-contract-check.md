# Check of inputs and outside contracts

The question: can a query, a file or a request make Stagewrite publish wrong rows, crash or hang, and
does the code match what S3, the AWS SDK, Iceberg, Ratis, DuckDB and Spark document?

## What was tried

| Check | Size | Reference |
|---|---|---|
| Analyst queries and untidy Parquet, one batch for each file | 122 cases | DuckDB 1.5.1 over the same files; the table read by pyiceberg |
| Bad CSV, SQL, locations, options and credentials, with `-Xmx256m` | About 95 commands | The documented exit codes |
| Deeply nested SQL | 15 shapes | No crash |
| Iceberg v1 and v2 inputs from pyiceberg, with evolved schemas and specs | 16 queries | The rows that were written |
| Truncated or edited states, fragments, plans, pointers, metadata, manifests and data files | 19 cases | `job commit`, `gc` and `verify` |
| Missing, wrong and read-only tokens and malformed requests on the store, coordinator and worker ports | About 100 requests | Status 4xx |

The fuzzers are tests: `ParserFuzzTest`, `InputFuzzTest`, `CodecTest`, and one case each in
`SignatureTest`, `ObjectApiTest` and `UnitsTest`. `-Dstagewrite.cases=5000` lengthens `InputFuzzTest`.

## Wrong results

The classifier was the first suspect, and no query fooled it. The faults were where a value or a
name passes through text.

| Fault | Cause | Fix |
|---|---|---|
| `ts = '1971-01-01 00:00:00+00'` in `Africa/Monrovia` returned no rows | Filter constants are stored as text, and DuckDB omits the seconds of an offset | A constant prunes only if its text casts back to it |
| An unnamed Parquet column was NULL | DuckDB renames it, and columns are matched by name | It gets DuckDB's name; any other renaming is refused |
| A decimal of more than 38 digits was rounded | DuckDB reads it as `DOUBLE` | Refused when it is read |
| Hive values `caf%E8` and `caf%E9` were one group | Both decoded to U+FFFD | They keep their text |
| CSV rows were lost after `,name`, `# of items,name`, a delimiter in a single column, or with no header | A data row was taken for the header | Refused where the header could be data |
| CSV `1e+999` became infinity, and 41 digits a `DOUBLE` | The pattern had no bounds | They stay text |

### Columns that a batch sees as NULL

An analyzer that misses a column reference would publish wrong rows silently. Failing placeholders
would make that loud, but a column that DuckDB evaluates without need would then fail a valid query,
and a reducer cannot fetch it again. So the planner also asks DuckDB's optimizer which columns it
scans, and reads the union. A miss now costs nothing unless both analyses make it. Pushdown is
unchanged, and so are the columns of the three reference queries.

The first version refused `x <> 'nan'`, because the optimized plan holds a folded NaN that is not
JSON. The differential check found that; a plan that cannot be read now means all columns.

## Crashes and unclear errors

| Fault | Fix |
|---|---|
| 300 chained CTEs, 400 `EXCEPT` branches or a 980-term sum ended the process with SIGSEGV; on a cluster, the coordinator plans | 16 MiB thread stacks. All three crashed at 1 MiB and ran at 8 MiB |
| A 119 MB CSV file, within the limit, exhausted a 256 MB heap | The text is streamed |
| A CSV row of 200,000 commas ran for more than 50 s | At most 2,000 columns |
| A typo in `--check` appeared after every batch had run | Checks are bound at submit |
| Requests, job states and fragments without a field gave a `NullPointerException`; `%zz` in a path gave 500 | Refused by name |
| A negative page size or an unknown logical type gave an error without the file's name | Found by the fuzzer; both name it |
| `verify` accepted a table whose pointer had been set back | It compares job states with the history |

## Outside contracts

| Mismatch | Fix |
|---|---|
| Without the STS module, the SDK's chain skips web identities (EKS) and falls through to the machine's role | The module is included |
| `STAGEWRITE_TLS_CA`, set for a cluster's ports, also made the client distrust AWS | AWS endpoints use the JVM's trust store |
| The SDK retries throttling codes and `PriorRequestNotComplete` whatever their status; the transport did not retry a 400 | Retried |
| A load balancer named `s3-...elb.amazonaws.com` counted as AWS, whose listings are never stale | Excluded |
| A truncated upload listing without a marker looped for ever | An error |

The Ratis configuration, state machine and snapshots, and Spark's commit path, were only read, with no
comparison against their sources. Nothing was found there.

## Left

[specification-check.md](specification-check.md) continues this check.

- Nothing ran against AWS. The client sends no `Expect: 100-continue`, so an early refusal of a large
  upload may appear as a broken connection. S3 asks for a new multipart upload after a 409 on its
  completion, and the client repeats the completion; only unconditional data files are that large.
- An Iceberg file in which a struct has none of its current fields fails its batch.
- A headerless CSV file of text alone loses its first row to the header.
- The JVM exits with code 3 when its heap is exhausted, which is also the code for missing batches.
- A program that calls the planner on its own threads must give them 8 MiB stacks for very deep SQL.
- Peer ports got no live requests; only their codec was fuzzed.
