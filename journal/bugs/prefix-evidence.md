# A prefix gave superseded or missing rows despite evidence

**Found by** independent testers (models); it was a known issue.

**Cause.** Links to files were not followed, a 403 or a HEAD's 404 meant absence, and some temporary files were skipped.

**Fix.** Targets of links are checked for a table. After a denied probe, Iceberg's and Hudi's file names are refused. A GET confirms the absence of an input or a later metadata file. Unfinished writes of Hive, Impala, Hadoop and rsync are refused.

**Impossible.** In each pair every request that the job may send gets the same answer:

| Complete input | Incomplete or superseded input |
|---|---|
| An export of `0.parquet` | A writer without markers that has stored `0.parquet`, and not yet `1.parquet` |
| The same export | Both files, in a store that omits the second from listings for longer than its configured bound. Names cannot be guessed, and no wait suffices |
| Two appends of plain Spark to `t/day=1`, with credentials only for that prefix | A Delta table whose second file replaced the first. Its file names are Spark's, and `t/_delta_log` answers 403 whether or not it exists |

**Tests.** `DirectoryValueTest`, `InputEvidenceTest`.
