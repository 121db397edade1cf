# Another tool's backup could not be restored at a new location

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** If a job had committed during the backup, `copy` advised `repair`, and `repair` advised `copy`.

**Cause.** `repair` refused every location but the recorded one.

**Fix.** `repair --accept-pointer` accepts a moved table, and checks the files below the given location (`Table.locateFile`). Like `drop`, it refuses
a local copy with a link to a directory, which may lead to the original. Plain `repair` names this remedy.

**Test.** `TableCopierTest.backupWithLaterCommitIsRestoredAtAnotherLocation`.
