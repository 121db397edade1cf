# Commits of 0.1.0 left a gap that hid a restored pointer

Found by an independent tester (a model), testing the operator's tools. With commits of both releases in one table, a pointer
restored to just before those of 0.1.0 was accepted, and the next append reused a version.

**Cause.** Readers check only the next record, and a writer created only its base's record.

**Fix.** The first update after 0.1.0 creates the records of the whole metadata log.

**Test.** `RestoreTest.firstUpdateRecordsThoseOfPreviousRelease`.

**Not covered.** Gaps that 0.2.0 has already left, and updates of 0.1.0 that no later release has followed. A final `tag`,
`rollback` or `expire` of 0.1.0 leaves only a metadata file, byte for byte what a command leaves that was killed before its
pointer update. No reader can tell the two apart.
