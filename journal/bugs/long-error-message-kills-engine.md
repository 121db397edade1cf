# A long error message ended the engine process

**Found by** an independent tester (a model) of stress and sizes.

**Symptom.** An error that quoted 21 million characters gave exit code 1 in place of 7.

**Cause.** The report exceeded Jackson's default string limit.

**Fix.** `Failure` omits the middle of a message above 65,536 characters. `Json.MAPPER` reads strings and names of any length. Its nesting limit remains.

**Test.** `FailureTest`. The Java tests were not run without the fix.
