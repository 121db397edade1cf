# Two faults of nested values in Flight results

An independent tester (a model) found both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| From a job, the JSON list `["12", 12, null]` arrived as `12, 12` and SQL NULL | A job stages each column's text, and parsing that as `VARCHAR[]` removes a JSON string's quotes | A streamed job casts nested JSON to `VARCHAR` first | `JdbcTest.returnsEveryTypeFromOneEngineAndFromAJob` |
| A wide result with a sparse `BIGINT[][]` ended with `RST_STREAM` | Arrow 19 sends the first offset of an empty inner list, although a loaded vector has no buffer for it | `ResultSender` allocates such vectors | `JdbcTest.dividesABatchWithASparseNestedList` |
