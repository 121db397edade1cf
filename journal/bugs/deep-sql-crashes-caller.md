# Deep SQL ended the JVM of a Java caller

**Found by** an independent tester (a model) of bad input.

**Symptom.** A sum of 900 terms or 300 chained CTEs ended the process, if the calling thread had the default stack of 1 MiB.

**Cause.** DuckDB recurses on the caller's stack. Only Stagewrite's own threads had 16 MiB.

**Fix.** For SQL of 500 characters or more, planning, `BatchRunner.runBatch`, a local query and `verify --rerun` run on such a thread (`DeepQueries`).

**Test.** `DeepQueryTest`, whose JVM ended without the fix.

**Cost.** One thread start for each such call. A worker's batches do not pass through it.
