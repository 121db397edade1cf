# Review of the design and the defaults

## A lost update in Spark

A query that read its own table was safe only with the option `base-version`. Iceberg's catalog caches tables by default. In
`StoreAndCatalogTest` a session read version 1, another write appended version 2, and the overwrite with the rows of version 1 was accepted.

| Option | Result |
|---|---|
| Keep the warning in the docs | The default loses rows. |
| Require `base-version` for every overwrite | Breaks every program that does not read its table. |
| **Find the table's scans in Spark's plan** | Chosen. Iceberg's Spark table reports its location and current snapshot as properties, so no Iceberg class is needed. |

A scan behind an RDD or a checkpoint is not in the plan, and still needs the option.

## Defaults that were kept

A Spark append without `job-id` is a new append each time, as with every other Spark format, so a scheduler that repeats a successful
application appends twice. `run` requires the id. Requiring it in Spark would break released programs that follow the docs.

## Two Parquet writers

`spark/parquet` looked like a copy of `query/output`, and is not. It fills pages from Spark's rows and leaves levels, dictionaries, headers
and the footer to parquet-java. `query/output` encodes DuckDB's vectors in DuckDB's own string layout. They share the
partition transforms, in `core`. Each omits the bounds of a column with NaN itself.
