# A PUT and the deletion of its bucket both succeeded

Found by an independent tester (a model) who followed earlier leads. A node was paused between its check of the bucket and
its commit.

**Cause.** DeleteBucket waited one second for late writes.

**Fix.** DeleteBucket marks the bucket, lists it, and deletes it only if the mark is unchanged. A write reads the bucket
after its commit: it removes a mark, and if the bucket is gone, deletes its object and answers 404. That costs one read for
each write outside `warehouse`. A write that ends with 503 or a crash can still leave an unacknowledged object without a
bucket.

**Test.** `ConcurrentChangeTest`.
