# Spark refused the retry of a query with BETWEEN or nullif

Found by an independent tester (a model), retesting the Spark connector. A restarted stream failed with "another query" at its last
committed batch. No release had the bug.

**Cause.** Spark replaces these expressions by one with a `CommonExpressionId`, a counter of the JVM, which `QueryDigest` hashed.

**Fix.** The digest numbers these ids in their order in the query, like other generated ids.

**Test.** `ReusedJobIdTest.comparesLiteralsButNotClocksOrSeeds`.
