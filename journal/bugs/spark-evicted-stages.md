# A Spark write cleared an intact cache after many stages

**Found** as a known issue.

**Symptom.** After more than `spark.ui.retainedStages` stages, two tables got different generated keys from one cached DataFrame.

**Cause.** Without the record of its readers, a partition that was never computed counted as lost, and all derived data was discarded.

**Fix.** The stored blocks show whether a derived RDD or cache holds a missing partition. If none does, only shuffles and caches with
exchanges or subqueries are discarded.

**Open.** Such a cache is still computed again, since nothing shows what its broadcast read. A partition that was lost and computed again
before the first write leaves the same blocks as one that was computed once. Rows behind `collect()` or a checkpoint have no lineage: the
same rows could be a constant of the program, and they cannot be computed again.

**Test.** `MissingHistoryTest.keepsACacheOfAPartlyComputedRdd` found other keys without the fix.
`discardsWhatWasDerivedFromARecomputedPartition` and `CacheRecomputationTest.publishesOneComputationBehindMaterializedRows` are expected to fail.
