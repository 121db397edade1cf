# `FileMetrics.ofParquet` accepted a NULL in a required nested field

**Found by** independent testers (models); it was a known issue.

**Cause.** It relied on NULL counts, which may be absent and do not say at which depth a value is NULL.

**Fix.** If a required field is optional in the file, `DefinitionLevelReader` reads the levels of one column below it, unless that column is
outside lists and has a NULL count of zero.

**Cost.** Those pages are decompressed. With Brotli, LZO, Hadoop's LZ4 or bit-packed levels, such a file is refused until it declares the field required.

**Tests.** `FooterMetricsTest.refusesNullInRequiredNestedField` and `refusesNullInRequiredColumnWithoutStatistics` failed without the fix.
