# Spark skipped two kinds of other query, and refused a retry of local rows

**Found by** an independent tester (a model) of the clients.

**Symptom.** Under a committed job id, a write was skipped if it differed only in an external table's location, or in the column names before
`mapInPandas`. A retry was refused if another query had run before only one of the two writes.

**Cause.** The digest had only the table's name, and no aliases. A captured schema's `Metadata` serializes its lazily computed hash code.

**Fix.** The digest has the location and the names that such a function receives, and `Metadata` counts as its JSON.

**Test.** In `ReusedJobIdTest`, `comparesTheLocationOfAnExternalTable` and `comparesTheColumnNamesThatPandasReceives` were skipped without the
fix. `ignoresTheLazyFieldsOfACapturedSchema` and `comparesTheRddOfACachedDataFrame` were refused.
