# Python sent the job of a dropped table again

**Found** as a known issue.

**Symptom.** A submitted job was aborted, and its table was dropped. After a failover, `get_progress` ran it again.

**Cause.** `NOT_RUNNING` always caused a resend, unless the coordinator remembered a commit.

**Fix.** The client records that it has seen the job running. Such a job was stored, so it is sent again only if its state still exists.

**Open.** If the client has seen only `PLANNING`, a job that was lost in planning and one that ended and was dropped leave the same store
and the same client. The first must be sent again. Only the coordinator's list of the last 256 commits tells them apart.

**Test.** `test_does_not_resend_job_of_dropped_table` got `PLANNING` without the fix; its second case is expected to fail.
