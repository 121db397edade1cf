# `FileMetrics.ofParquet` accepted a wrong struct id

**Found by** an independent tester (a model) of the clients.

**Symptom.** A file whose struct had another field id was committed, and its values were read as NULL.

**Cause.** Only leaves were checked, and only by their id.

**Fix.** Every field must be a child of its parent in the job's schema, and every group must be of the same kind. Only the repeated group inside a list or a map needs no id. A file may still lack a column, which is NULL as in Iceberg.

**Test.** `ParquetGroupIdTest`.
