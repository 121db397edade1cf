# With Kryo, Spark could not write a cache that two executors had filled

**Found by** an independent tester (a model) of the fixes of the Spark connector.

**Symptom.** Each write ended with "Failed to serialize task". It was a regression.

**Cause.** The job that compares the copies had records as its elements and results.

**Fix.** Its elements are indexes, and its results are arrays.

**Test.** `KryoCacheTest` failed without the fix.
