# One commit through a symbolic link made a table depend on it

Found by an independent tester (a model), testing the operator's tools. Once the link was gone, nothing could read the table.

**Cause.** File locations were built from the path that the writer was given.

**Fix.** A local table's keys are below the location in its metadata. The given path still identifies the job, so option hashes
are unchanged.

**Test.** `RestoreTest.commitThroughSymbolicLinkRecordsLocationOfTable`.

**Cost.** Each handle of a local table reads the pointer and metadata once more.
