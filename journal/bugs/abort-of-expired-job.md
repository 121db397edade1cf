# An abort succeeded for a published job whose state had been restored

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After its version had expired and its OPEN state was restored, `job abort` exited 0, and `run` advised a new id for rows that were in the table.

**Cause.** No abort read the second copy of the state.

**Fix.** `job abort`, an abort during planning and the deadline of `gc` write that copy back, and so report the commit. **Cost:** one GET for each abort.

**Test.** `RepublishedJobTest.abortKeepsExpiredJobCommitted` had ABORTED in its three cases without the fix.
