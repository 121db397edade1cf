# A killed verify stopped later backups

Found by an independent tester (a model), testing the operator's tools. `copy` refused the target for seven days, without naming a
job.

**Cause.** Its inspection job counted as a job of the target.

**Fix.** `copy` ignores inspection jobs, and names the jobs for which it refuses.

**Test.** `TableCopierTest.ignoresUnfinishedInspectionOfTarget`.
