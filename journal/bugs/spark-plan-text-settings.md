# Two Spark settings hid a `collect()` of the written table

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** An overwrite replaced a rival's acknowledged append if its rows came from its own table through `collect()`
under `spark.sql.maxPlanStringLength`, or `collect()` of its data files under `spark.sql.ui.explainMode=extended`.

**Cause.** `TableReads` parses the recorded text of the plan, which the first setting truncates and the second formats differently.

**Fix.** The Iceberg scans of a truncated plan come from its stage graphs, and the other format of a file scan is parsed. Both count as
a possible read of the version that was then current, only for local rows without any other read of the table.
Still open: a file scan whose path Spark has truncated, since stage graphs have no paths. Checkpoints, scripts, `foreach` and
micro-batches under these settings were not tried.

**Test.** `FallbackSelfReadTest.keepsAnotherThreadsAppendAfterACollectWithAPlanSetting`; expected to fail:
`keepsALaterAppendAfterAFileCollectWithATruncatedPlan`.
