# A prefix gave superseded or missing rows despite evidence

**Found by** independent testers (models); it was a known issue.

**Cause.** Links to files were not followed, a 403 or a HEAD's 404 meant absence, and some temporary files were skipped.

**Fix.** Targets of links are checked for a table. After a denied probe, Iceberg's and Hudi's file names are refused. A GET confirms the absence of an input or a later metadata file. Unfinished writes of Hive, Impala, Hadoop and rsync are refused.

**Impossible.** Delta's file names are those of plain Spark. A writer without markers leaves the listing of a smaller complete input.

**Tests.** `DirectoryValueTest`, `InputEvidenceTest`.
