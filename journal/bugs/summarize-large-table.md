# SUMMARIZE was refused on a large table

**Found by** an independent tester (a model), working on ordinary use.

**Symptom.** With a cluster, `query --sql "SUMMARIZE t"` failed once the table passed 256 MB.

**Cause.** The statement went to a job, which accepts only a `SELECT`.

**Fix.** `SummarizeExpander` replaces it, in an inspection's job, by the aggregates that DuckDB computes for it.

**Test.** `SummarizeJobTest` compares the job's result with DuckDB's own; without the fix, the statement was refused.

**Open.** A `SUMMARIZE` that reads a CTE of the enclosing query still needs `--local`.
