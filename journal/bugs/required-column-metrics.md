# `FileMetrics.ofParquet` accepted a NULL in a required column

**Found by** independent testers (models); it was a known issue.

**Cause.** It checked only ids and types.

**Fix.** It refuses a missing required field, and a NULL count that absent parents cannot explain. [A later fix](required-nested-null.md) covers the other NULLs.

**Test.** `FooterMetricsTest`.
