# A Spark write cleared the cache of a partly computed RDD

**Found by** an independent tester (a model) of the Spark connector. No release had it.

**Symptom.** After `show()`, two tables got different generated keys from one cached DataFrame.

**Cause.** `RddGuard` took every missing partition for a lost one.

**Fix.** `MissingPartitions` requires a task, a shuffle or a derived block that can have read the partition.

**Open.** Once Spark has dropped stages from its status store, a missing partition counts as lost again.

**Test.** `CacheRecomputationTest.keepsACacheOfAPartlyComputedRdd`.
