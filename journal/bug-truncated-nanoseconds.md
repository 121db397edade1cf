# Nanoseconds were truncated before the query

A documented caveat. With a version 2 output, 1,000 timestamps in one microsecond counted as one.

Inputs were converted to microseconds whenever the output could not store more. Always keeping the nanosecond types would break
pandas' usual files: DuckDB cannot compare `TIMESTAMP_NS` with `now()`, and its range ends in 2262. So a column keeps its type if its
statistics show a fraction, or if the query casts it, and the conversion of any other fails on a fraction. Iceberg columns keep their type.

An independent tester (a model), on formats, found two more results of the truncation, in Iceberg inputs: a filter crashed, and a
`GROUP BY` of a partition column returned a group twice. Tests: `NanosecondTest`. Two cases of `WriterMetadataTest` asserted the
truncation; they now have whole microseconds, and the fraction is asserted to fail. `ParquetInputTest`, `IcebergInputTest` and
`MixedWritersPropertyTest` each expected a truncated value, and now expect all digits.

The same tester found that `INT96` lost its nanoseconds in a version 3 table, because DuckDB reads it in microseconds. Where an Arrow schema states
nanoseconds, the twelve bytes are now decoded in SQL (`WriterMetadataTest`). Other `INT96` columns are still truncated, as by DuckDB alone:
they may hold dates beyond 2262, so no type would keep every value. A reviewer (a model) found that `verify` crashed on a nanosecond
column, for lack of a case in `MetricsVerifier` (`NanosecondTest`).

Cost: filters on a column of a nanosecond type do not prune. A fraction beside another file's date after 2262 fails the job.
