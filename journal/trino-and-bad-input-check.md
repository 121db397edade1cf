# Trino, and bad input to the options of 0.2.0

## Trino

`bin/test-trino` has four tests. All pass on Trino 434 (118 s) and 476 (116 s), on a loaded machine. They found no defect in the product.

| Test | Result |
|---|---|
| 18 columns of every type, through a coordinator's catalog | Values, NULLs and equality filters match Trino's own literals |
| A partitioned table with two versions | The right rows, also at a tag and under partition filters |
| `remove_orphan_files` with a retention of 0 | Both versions verify, and a repeated job is not published again. An open job loses its file, and its commit asks for `--restart` |
| Trino writes 30,000 rows to the bundled store, in files above 64 KiB, then deletes and updates some. A job copies them within Iceberg's REST server, with replays and a killed coordinator | Trino reads the same 27,000 rows from both tables, and the right rows after its own delete and our `delete`, `compact` and `gc` |

The documented properties had `view-endpoints-enabled`, on which 434 does not start. Neither release needs it. The test now takes
its properties from docs/readers.md, so the page cannot differ from what runs. Trino's environment has 1.6 GB, so the test is outside `bin/test`.

Three failures were the test's own:

- Trino logs `SERVER STARTED` before it can plan a partitioned write. Waiting for a row in `system.runtime.nodes` was not enough on 434.
- 434's `$files` lists no delete files, and its `$snapshots` reads a metadata file that the in-memory catalog never writes.
- 434 needs a table location, because that catalog's namespace has none.

Not tried: format version 3, TLS, and releases after 476, whose cleaner lists the whole table location.

## Bad input

About 190 mistyped commands, settings and requests went to a local cluster. Most got a clear error with exit code 2 or status 400. These did not:

| Input | Before | Now |
|---|---|---|
| `delete --where id`, which is what a shell passes for an unquoted `id>5` | Removed 99 of 100 rows, because DuckDB casts numbers to `BOOLEAN` | A condition must have the type `BOOLEAN` |
| `--where` with an unknown column, for a missing table | The job ran, and exited with 7 | Refused at submit |
| Two values for one key of `--parameter`, `--property`, `--input-version` or `--csv-option` | Accepted, with the last value | Refused |
| `STAGEWRITE_ALLOWED_LOCATIONS=,` | Allowed every location | Refused |
| `--property encryption.key-id=K` | Stored, while the files were not encrypted | Refused |
| A malformed name mapping or `commit.retry.*` value | Stored for other engines to parse | Refused by Iceberg's parsers |
| `--advertised-host HOST:PORT` | The worker started | Refused |
| A catalog `uri` without a scheme, or `\u` in its file | Exit code 1, which means that a retry may help | Exit code 2 |
| `"mode": 1`, or a negative `broadcastLimitBytes` | Accepted; the number selected a mode by its ordinal | Status 400 |
| `null` inside `inputs`, `checks` or `parameters` | A `NullPointerException` | Status 400, with the property's name |
| A malformed size or duration | The message did not name the option | It does |

Left as they are: a catalog URL with a wrong path, a malformed `rest.*` value and encryption headers for the bundled store exit with 1;
invalid percent-encoding in the query of `/job.json` gets status 500. Each message names the cause.
