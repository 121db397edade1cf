# A manifest that could not be encoded left its job running for ever

**Found by** an independent tester (a model) of catalog tables.

**Symptom.** `run` waited without limit on a table whose spec has one field id twice.

**Cause.** `RangeBuilder` marked the batch as added before the encoding failed, so it ignored the redelivery as a duplicate, and the range never finished.

**Fix.** A builder whose encoding failed repeats that failure for every later call, so the job stops with the cause.

**Test.** `RangeBuilderTest`.
