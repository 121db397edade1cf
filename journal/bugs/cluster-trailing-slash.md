# A cluster read the object `events` for the input `events/`

**Found by** an independent tester (a model) of the clients.

**Symptom.** The job published the rows of one object in place of those below the prefix.

**Cause.** `RequestDecoder` normalized inputs with `Location.parse`.

**Fix.** It uses `Location.parseInput`, as the command line does.

**Test.** `SubmissionOutcomeTest.keepsTrailingSlashOfInput`.
