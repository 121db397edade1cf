# A Spark append stored microseconds in a nanosecond column

Found by an independent tester (a model), testing the clients. 2027-01-08 became 1970-01-21, also in lists and partition values.

**Cause.** The table kept its type, and the encoder and the partition key passed Spark's number on unscaled.

**Fix.** Both scale it, and refuse a value outside the column's range.

**Test.** `NanosecondColumnTest`.
