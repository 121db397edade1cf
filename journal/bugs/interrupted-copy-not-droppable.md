# drop refused an interrupted first copy

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `drop` said that there was no table, and the transferred files stayed.

**Cause.** Nothing marked the location before its pointer existed.

**Fix.** A first copy begins with an ABORTED state of `stagewrite-inspection-copy`, which `drop` already takes as proof, and deletes it at the end.
Recognizing data files by name was rejected: the location of a live catalog table has the same names.

**Test.** `TableCopierTest.firstCopyThatIsInterruptedAtAnyRequestCanBeDropped`.
