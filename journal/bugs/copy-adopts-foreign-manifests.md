# copy kept manifests that named the source's files

Found by an independent tester (a model), testing the operator's tools. Another tool had filled the target. After the documented
`drop` of the original, nothing was readable.

**Cause.** An existing manifest or list was kept, whatever it named.

**Fix.** It is kept only if every location in it is the target's.

**Test.** `TableCopierTest.replacesManifestsThatAnotherToolCopied`.
