# Plans, states and scripts of 0.4.0 skipped the new comparisons

**Found by** the project; they were known issues. Each comparison needs a field that 0.4.0 did not store, and was skipped without it.

| Symptom | Fix | Test |
|---|---|---|
| A plan widened a column again after a rollback | Without its base, a column or type that any schema of the table had counts as inherited | `ChangedBaseTest.planWithoutBaseDoesNotUndoRollback` |
| An overwrite undid another engine's `ALTER` | It may neither return to an earlier spec, nor replace a schema that differs from that of its base version | `CatalogInheritanceTest.overwriteWithoutPlannedBaseDoesNotUndoAlteration` |
| A second user's job with the same id wrote nothing | The user is read from the summary of the job's snapshot | `SharedTableTest.stateWithoutUserIsComparedWithItsVersion` |
| A script succeeded after the table of its `CREATE TABLE IF NOT EXISTS` was dropped | A creation counts as skipped only while its table exists | `ScriptOutcomeTest.recordOfVersion3DoesNotHideTheDropOfAConditionallyCreatedTable` |

**Cost.** The first two can refuse a plan that undoes nothing, which then needs `--restart`.

## What remains

In each case, a harmful and a harmless history leave the same records. A refusal would also stop the harmless one, which 0.4.0 documents.

- A plan has no digests of its views, and no UUID of its table.
- Once a version has expired, nothing names its user.
- If the table exists without the statement's job, the statement was either skipped, or undone by a drop and another creation, or by a restore.
