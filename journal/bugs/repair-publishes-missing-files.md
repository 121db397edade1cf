# repair made a version current whose files were missing

Found by an independent tester (a model), testing the leads of earlier tests. After the documented restore, the `repair` that the
error advises exited with 0, and the table was unreadable.

**Cause.** Only `--accept-pointer` checked files.

**Fix.** `repair` checks the existence and size of every file of a version before it moves the pointer there. Its refusal advises
`--accept-pointer`.

**Test.** `RestoreTest.repairDoesNotPublishVersionWithoutFiles`.
