# rollback restored neither the sort order nor the names of partition fields

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After an overwrite had retyped their columns, the restored table had no sort order, and the field `day_1000`.

**Cause.** No snapshot recorded its sort order, and nothing reverted the renaming of a colliding field.

**Fix.** The summary has the optional `stagewrite.sort-order-id`, and a rollback removes the suffix if the name is free.

**Test.** `CorrectionCommandsTest.rollbackRestoresLayoutOfRetypedColumns`.
