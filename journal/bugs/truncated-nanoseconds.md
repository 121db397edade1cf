# Nanoseconds were truncated before the query

A documented caveat. With a version 2 output, 1,000 timestamps in one microsecond counted as one.

Inputs were converted to microseconds whenever the output could not store more. Always keeping the nanosecond types would break
pandas' usual files: DuckDB cannot compare `TIMESTAMP_NS` with `now()`, and its range ends in 2262. So a column keeps its type if its
statistics show a fraction, and the conversion of any other fails on a fraction, unless the query only casts it
([nanosecond-type-by-text.md](nanosecond-type-by-text.md)). Iceberg columns keep their type.

An independent tester (a model), on formats, found two more results of the truncation, in Iceberg inputs: a filter crashed, and a
`GROUP BY` of a partition column returned a group twice. Tests: `NanosecondTest`. The durations of `WriterMetadataTest` asserted the
truncation; a fraction is now asserted to fail. `ParquetInputTest`, `IcebergInputTest` and
`MixedWritersPropertyTest` each expected a truncated value, and now expect all digits.

The same tester found that `INT96` lost its nanoseconds in a version 3 table, because DuckDB reads it in microseconds. Where an Arrow schema states
nanoseconds, the twelve bytes are now decoded in SQL (`WriterMetadataTest`). Other `INT96` columns are still truncated, as by DuckDB alone:
they may hold dates beyond 2262, so no type would keep every value. A reviewer (a model) found that `verify` crashed on a nanosecond
column, for lack of a case in `MetricsVerifier` (`NanosecondTest`).

Cost: filters on a column of a nanosecond type do not prune. A fraction beside another file's date after 2262 fails the job, unless the query only casts the column.

The case that showed the repeated group (`nanosecond_partition_groups`) expected two values 1 ns apart to be merged and stored. A second
independent tester (a model) confirmed that it required silent truncation, and replaced it: one group with an explicit cast, two without,
exact values in version 3, and in version 2 a failure that names the column and both remedies and publishes nothing.
`NanosecondTest.groupsByNanosecondPartitionColumn` asserts the same.

**Later.** Other `INT96` columns were [fixed too](int96-nanoseconds.md).
