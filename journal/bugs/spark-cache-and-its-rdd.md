# Spark mixed a cache with an RDD of its earlier computation

**Found by** an independent tester (a model) of the Spark connector.

**Symptom.** A nondeterministic cache was read directly and through a persisted RDD, and lost a partition. Rows were doubled and missing.

**Cause.** `CacheGuard` and `RddGuard` each saw one reader.

**Fix.** The cache's buffers count as an RDD with several readers, and its row statistics reveal an earlier recomputation. A repetition does
not clear such a cache, because the RDD would keep reading the former buffers.

**Test.** `CacheRecomputationTest.publishesOneComputationOfACacheAndItsRdd`.
