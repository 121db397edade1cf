# repair refused a pointer that echo had written, and misreported discarded jobs

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The procedure that an error advises failed on the line break. A repeated repair listed discarded jobs under `repairedJobs`.

**Cause.** The value was parsed as other commands parse it. Every state with a UUID and no snapshot was marked as expired, even an aborted one.

**Fix.** `--accept-pointer` strips white space, and replaces such a pointer by an update. Only committed states are marked.

**Test.** `RestoreTest.acceptsPointerWithTrailingNewline` and `repeatedRepairDoesNotReportDiscardedJobAsRepaired`.
