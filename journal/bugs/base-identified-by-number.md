# A job took another snapshot or table for its base

- **Found by:** an independent tester (a model).
- **Symptom:** After Spark's `CREATE OR REPLACE` had raced with one commit, an overwrite erased Spark's rows, an upsert doubled keys, and `query` read the replaced table. A `MERGE` that was planned during `DROP` and `CREATE` doubled keys in the next table. Each exited 0.
- **Cause:** Plans and inspections named their snapshot by its sequence number. A catalog accepts a parentless snapshot under a used number, and a later table starts at 1 again.
- **Fix:** The plan records the base's table UUID and snapshot id (`PlannedBase`), and an inspection its snapshot id. A number that two snapshots share is refused, which also covers plans of 0.4.0. Refusing only shared numbers would miss a replaced snapshot that has expired. The cost is about 150 bytes in a plan.
- **Test:** `ReplacedBaseTest.refusesJobAfterReplacementWithSameSequenceNumber`, `CatalogFormatVersion1Test.readsCurrentOfTwoSnapshotsWithOneSequenceNumber`, `ChangedBaseTest.refusesJobWhoseTableWasDroppedDuringPlanning`.
