# gc on the target deleted files that copy had just written

Found by an independent tester (a model), testing the leads of earlier tests. Both exited with 0, and the target was unreadable.

**Cause.** The job id was ABORTED in the target and COMMITTED in the source, and its state was replaced only after its files.

**Fix.** `copy` first deletes such a state, so cleanup keeps the files as unknown. A running cleanup reads the state again after
its listing.

**Test.** `TableCopierTest.cleanupOfTargetKeepsFilesOfJobThatWasAbortedThere` runs `gc` at every request.
