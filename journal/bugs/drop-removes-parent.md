# drop removed the directory above a local table

Found by an independent tester (a model), testing the operator's tools. The directory's owner, mode and ACLs were lost.

**Cause.** Deleting the drop marker pruned two levels of empty directories.

**Fix.** `drop` deletes a local marker and the table's directory itself.

**Test.** `RestoreTest.dropKeepsParentDirectory`.
