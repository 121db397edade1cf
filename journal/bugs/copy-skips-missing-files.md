# copy reported a backup that lacked files as complete

Found by an independent tester (a model), testing the operator's tools. Once the target had lost a file, no later `copy` replaced
it.

**Cause.** An existing manifest or list was taken as proof of all its files.

**Fix.** Each `copy` examines every file, replaces what is missing, has another size or is a corrupt manifest, and checks the
whole target before it moves the pointer.

**Test.** `TableCopierTest.replacesFilesThatTargetLost`.

**Cost.** Each `copy` reads every manifest and sends two HEADs for each data file. Only `verify` reads the content of existing
data files.
