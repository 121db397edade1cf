# `/` as an allowed location allowed nothing

**Found by** an independent tester (a model) of the cluster's fixes.

**Symptom.** With `STAGEWRITE_ALLOWED_LOCATIONS=s3://,/` every local path was refused.

**Cause.** `Location.relativize` appended a slash to `file:///`.

**Fix.** The root directory is its own prefix.

**Test.** `RestrictedObjectStoreTest.rootDirectoryAllowsEveryLocalPath` failed with that refusal.
