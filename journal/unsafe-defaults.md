# Defaults that could lose data

Every warning, limit and safety option in the README and `docs/` was reread for a default that gives a wrong result without an error.
[csv-inputs.md](csv-inputs.md) and [spark-connector.md](spark-connector.md) have the cases of their subjects.

| Documented behaviour | The loss | Now |
|---|---|---|
| Input files with no bytes are skipped | A Parquet file that a crash truncated to 0 bytes lost its rows, while one of 1 byte failed the job | A `.parquet` file with no bytes is refused |
| A later `job stage` of an index is ignored | Staging a batch's files in two calls reported success twice and published the first | A call with another row count is refused |

A row checksum would also catch two calls of equal size. It was rejected, because a legitimate retry may regenerate its files with
other timestamps.

## Left

| Behaviour | Why it stays |
|---|---|
| A store that advertises no staleness bound is listed after 10 s | No request can show that a listing is complete |
| A prefix that another program is still writing is read as it is | `_temporary` also appears beside a complete input during an append |
| A Spark write cannot see that its rows came from its own table through `collect()`, an RDD or file paths | The plan has no Iceberg scan; only `base-version` can state it |
| Shuffles behind an earlier `collect()` or `checkpoint()` are not checked | Their lineage is gone before the connector is loaded |
| A changed input value that still decodes is not noticed without page checksums | The file has no evidence |
| `expire` can drop a version early after a delayed commit | A reader then fails; it gets no wrong rows |
