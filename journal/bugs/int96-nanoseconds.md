# INT96 without an Arrow schema lost its nanoseconds

**Found by** independent testers (models); it was a known issue.

**Cause.** Both readers truncate it.

**Fix.** Its bytes are decoded in SQL with 128 bits, so year 9999 works. A fraction fails the job unless the query casts it away. Spark writes microseconds, and keeps the direct path. An Iceberg column has its table's unit.

**Cost.** Slower decoding of other writers' INT96, not measured.

**Test.** `WriterMetadataTest`. The random files of `ScanPropertyTest` now have Spark's footer key, so that both readers still decode INT96.
