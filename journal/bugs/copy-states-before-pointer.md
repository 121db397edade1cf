# A copy that did not finish left committed jobs in its target

Found by an independent tester (a model), testing the operator's tools. After a killed `copy`, a job id reported success for rows
that the target lacked. After a refused one, `repair` published the copy and erased the job that had won.

**Cause.** `copy` wrote COMMITTED states before its conditional pointer update.

**Fix.** New COMMITTED states follow the update. Until then a job's snapshot, or the second copy of an expired job's state,
protects its id. A refused `copy` deletes its metadata file.

**Test.** `TableCopierTest.interruptedOrRefusedCopyCommitsNoJobInTarget`.

The same fault remained for expired jobs: [copy-expired-state-before-pointer.md](copy-expired-state-before-pointer.md).
