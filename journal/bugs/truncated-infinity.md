# An infinite nanosecond timestamp became finite

Found by an independent tester (a model), on the fixes of nanosecond casts. In a Parquet column that the query only casts, `infinity` was
published as 2262-04-11, and `-infinity` failed with an overflow.

The scan divided the stored extremes of `INT64` like any other value, and so did pruning with the file's bounds. The scan now maps them to
the infinite values, and pruning takes them for no bound. Test: `NanosecondTest.keepsInfinityOfTruncatedColumns`.
