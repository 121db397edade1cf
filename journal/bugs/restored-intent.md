# A restored intent published a version without its files

Found by an independent tester (a model), testing the operator's tools. A backup held a COMMITTING state but not the files. The
next `gc` or retry applied it.

**Cause.** Whoever found an intent repeated its pointer update unchecked.

**Fix.** It first checks the metadata file and the files that the version adds. If one is missing, an update that changes nothing
excludes the intent, and the job is OPEN again. `repair --accept-pointer` excludes every intent in that way.

**Test.** `RestoreTest.intentWithoutFilesIsNotPublished`.

**Cost.** Completing another process's commit takes one HEAD for each new file. A committer's own commit is unchanged.
