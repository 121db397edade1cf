# A Spark overwrite erased a commit of its first second

**Found** by an independent tester (a model).

**Symptom.** An append that was requested 0.1 s after the `SparkContext` started was overwritten.

**Cause.** The age of a pointer record is the difference of two headers in whole seconds, so it could be a second too high.

**Fix.** The age is a lower bound. That alone would refuse an application that starts up to 2 s after a commit, so a close comparison is repeated until the clock of the store has ticked.

**Cost.** Up to 1 s for such a record. A commit in the same second as the start, but before it, refuses the overwrite.

**Test.** `ObjectAgeTest`.
