# A stalled commit is dated before its publication (open)

- **Found by:** the project; it was a known issue.
- **Symptom:** `AT (TIMESTAMP => T)` shows a version whose pointer update was still stalled at T.
- **Why no exact fix is possible:** Iceberg's readers take the time from the metadata file, which must be complete before the pointer update is sent. Neither S3 nor a REST catalog gives that request a deadline.
  A time that is recorded afterwards cannot be exact either. A committer that sends at t1 and is answered at t2 observes the same whether the request or the response was delayed, and S3's `Last-Modified` has whole seconds.
- **Option:** Stagewrite's own reader could use the pointer record's time, which is an upper bound. It would then hide a version at a time when readers did see it, for hours if the committer crashed before the record.
  It would also disagree with every other engine, and `AT` the time that `history` prints would return the previous version.
- **Narrowed:** The argument had a hole: a committer can see a stall that ends before it sends the update, such as an outage during its intent. After 5 s it now dates the version anew, as a retry does.
  `VersionPointerContract.commitThatStallsAtItsIntentIsDatedAfterIt` tests that. `model/protocol.pml` checks the copy of the metadata file, and `model/drop.pml` why a first version gets none.
- **Scope:** This leaves a shorter stall, and a delay of the pointer update itself. [A retry](killed-commit-time.md) dates the version anew, unless it is a path table's first.
- **Test:** `known-issues/stalled_commit_is_dated_early.py`.
