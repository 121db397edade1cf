# Spark skipped a write whose relative path named another directory

Found by an independent tester (a model), retesting the Spark connector. Under a committed job id, `read.parquet("input")` in another
working directory succeeded and wrote nothing. No release had the bug.

**Cause.** `QueryDigest` hashed the option `path` as it was given.

**Fix.** It qualifies the path with its file system and working directory.

**Test.** `ReusedJobIdTest.resolvesARelativePathInTheWorkingDirectory`.
