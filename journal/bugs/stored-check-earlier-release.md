# Release 0.1.0 committed without running a stored check

Found by an independent tester (a model), testing the leads of earlier tests. One old client published a forbidden row.

**Cause.** A stored check is a table property, which 0.1.0 ignores.

**Fix.** The commit that adds or changes a stored check ends the pointer value with `-c`, which stays while the table has a check.
Other engines use the value as a file name; earlier releases refuse it.

**Test.** `StoredChecksTest.earlierReleasesRefusePointerWhileTableHasNewCheck`.

**Cost.** 0.2.0 refuses such a table too. Nothing that both read makes only 0.1.0 refuse: omitting `total-files-size` would stop
its appends, but not its overwrites. A check that 0.2.0 stored is therefore not protected until it is changed, or a rolling
upgrade would stop.
