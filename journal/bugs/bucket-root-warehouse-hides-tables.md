# An upgrade hid the tables of the warehouse `s3://bucket/`

**Found by** an independent tester (a model), before a release.

**Symptom.** A nightly script created an empty table after the upgrade, and exited 0.

**Cause.** 0.4.0 kept the slash, so its keys start with `/`. `s3://bucket/` now means `s3://bucket`.

**Fix.** That spelling of a warehouse is refused, with the `copy` command, if the bucket has such keys. It costs one listing at the start.
Using the old keys was rejected, because the two spellings would name different warehouses again.

**Test.** `WarehouseLocationsTest`.
