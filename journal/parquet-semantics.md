# Reading Parquet as its writer meant it

## Problem

Inputs got the types that DuckDB's `DESCRIBE` gave an empty file with their schema. That ignores footer metadata, so
Spark's instants lost their zone, its legacy dates were two days off, a pandas index became NULL, and a two-level list
lost its struct. One unknown or conflicting column also refused the whole input.

## Decision

`SchemaReader` builds one tree of `FieldNode`s from a footer, with Spark's, Arrow's and pandas' metadata applied. Types, the
schema of the local copy and the conversions all come from that tree, for Parquet inputs, Iceberg files and `job stage`.
The alternative was to keep `DESCRIBE` and patch its answer. That needs the same tree to find a nested leaf, and an engine at submit.

Conversions follow the type in the plan, so a plan that says `TIMESTAMP_NS`, or `BIGINT` for a duration, still gets that.

| Question | Chosen | Rejected |
|---|---|---|
| Nanoseconds | Truncate when reading | Keeping them: DuckDB 2.0.1 rounds in every cast and date function, and they cannot hold 9999-12-31 |
| Arrow durations | `INTERVAL` | `BIGINT` in the finest unit of the files: the unit would change from one night's append to the next |
| `month=01` | A number only beside an unpadded digit | Always a number, as in Spark: it alters codes and `year \|\| '-' \|\| month` |
| Bytes of an earlier batch | Check that a chunk's pages lie in it and hold all its values | Zeroing the scratch file: it costs what reuse saves, and zeros decode as values too |

## Wrong guesses

- Files of different schemas were first read as a `UNION ALL` in input order. Below a `GROUP BY`, single-threaded DuckDB ran the
  branches in another order (file 0, then 14, 15, 10 and so on). One scan with `union_by_name` keeps the order, so each
  representation of a column has its own name in the copies, and `coalesce` combines them.
- Removing the deprecated bounds from the footer is not enough. DuckDB also skips pages by the statistics in their headers,
  so those headers are rewritten in the local copy.

## Checks

- The legacy calendar equals Spark 4.1.3's `RebaseDateTime` for 901,000 days, and for 777,000 instants in each of 8 time zones.
- Of 76 files of apache/parquet-testing, 64 equal DuckDB's reader. One differs by its INT96 zone, one is read only by us, and four by neither.
  We refuse six that DuckDB reads: two bad checksums, a page past its chunk, a wrong row count, and an unknown and a misplaced logical type.
