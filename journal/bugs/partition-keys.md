# Partition keys failed for ENUM and nanosecond values

Found by an independent tester (a model), on formats. From 50,000 rows a batch, a text partition column broke the sort order and
the file bound, and `truncate` failed. `day` and `bucket` of a nanosecond column failed to bind.

The reader passes such text as an `ENUM` whose indexes differ between batches, and `FileLayout` used the column uncast. It now casts text
to `VARCHAR`. Timestamps of every unit go through `BucketFunctions.formatEpochMicros`. Tests: `NanosecondTest`, `PartitionKeyTest`.
