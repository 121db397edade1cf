# expire counted from before a version was superseded

Found by an independent tester (a model), testing recorded histories. After a slow check or a delayed commit, a version expired at
once, and a running reader lost its files.

**Cause.** Metadata has the time at which it was built.

**Fix.** A pointer record holds `publishedAtMillis`, a time after the update. Beyond the metadata log, the next update's timestamp
is the bound.

**Test.** `DelayedCommitTest.expiryCountsFromPublication`.

**Cost.** 0.2.0 logs a warning for such a record, and uses only its number.
