# A slow join filter blocked the reads of other jobs

**Found by** the developers (models), as a limit of [an earlier fix](join-filter-ignores-abort.md).

**Symptom.** While the key of a join's small side was computed, other jobs' batches of 1 MB or more waited.

**Cause.** Attempts that waited for the filter kept their fetch permits.

**Fix.** Twice a second, such attempts give their permits back.

**Test.** `ChildProcessesTest.joinFilterDoesNotBlockTheReadsOfAnotherJob` timed out before.

**Cost.** After such a filter, prefetches compete with the first batches for the store.
