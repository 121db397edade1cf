# Recomputed RDDs and caches in Spark

**Problem.** Release 0.3.0 inferred from Spark's status store whether a persisted RDD had lost a partition, and then cleared what derived from it. The store drops old
stages, so the connector cleared intact caches, and generated keys then differed between tables. A repeated query also cleared caches that an earlier write had published.

**Persisted RDDs are refused by shape.** Spark does not count an RDD's computations, so two readers are refused, and one reader needs no guard. Readers are counted
in the physical plan. The analyzed plan was rejected: it shows neither inlined common tables nor which joins are nested loops, and 0.3.0 therefore counted every join as two readers.

**Cached DataFrames are pinned.** Their statistics count the rows of every computation, so a recomputation is a fact. A pinned cache is never cleared, and its
recomputation refuses a write.

| Option for an irreproducible cache behind an RDD | Result |
|---|---|
| Refuse by shape | Rejected. Every `foreachBatch` DataFrame is an RDD, so a stream that joins a cached `dropDuplicates` by a shuffle would never run. It also misses a cache behind an RDD's broadcast or subquery, which is in no lineage |
| Pin each cache of the query that is older than one of the query's DataFrame RDDs | Chosen. It refuses only after a real loss, and covers the broadcast and the subquery if the query also reads the cache |

Spark clears every cache that contains a cleared one, so the inputs of a pinned cache are not cleared either, even reproducible ones.

**Limit.** Collected rows, [a checkpoint](bugs/spark-checkpoint-and-its-source.md) whose source the query does not read, and a finished broadcast of data that the query does not otherwise read as a cached DataFrame are input.

**Test.** `CacheRecomputationTest`.
