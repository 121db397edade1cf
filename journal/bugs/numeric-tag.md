# A tag of digits selected the version with that number

**Found by** an independent tester (a model) that acted as a user.

**Symptom.** `query --version 3` returned the rows of the tag `3` until the table had a version 3, and then that version's.

**Cause.** `VersionOption` preferred the number.

**Fix.** A value that names two versions is refused, as in `--input-version`.

**Test.** `VersionOptionTest`.
