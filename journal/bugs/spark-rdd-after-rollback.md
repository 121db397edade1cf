# Spark refused each overwrite after an RDD action on a restored version

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** After a rollback, an overwrite with rows from `df.rdd.collect()` was refused, also in a new application.

**Cause.** A scan's version was the last one created before it, which was the rolled-back one.

**Fix.** The version comes from the snapshot log. Changelogs and file paths keep the creation times as an upper bound, since they can name a rolled-back version.

**Test.** `HiddenSelfReadTest.attributesAnRddToTheVersionThatARollbackRestored` was refused without the fix.
