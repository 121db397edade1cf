# An assignment dropped `PM` or a zone's name from stored text

**Found by** an independent tester (a model).

**Symptom.** An `INSERT` of the stored text `2027-01-13 10:30:00 PM` or `2027-01-13 10:30:00 EST` into a `TIMESTAMP` column stored 10:30. A `DATE` column accepted a time after two spaces.

**Cause.** DuckDB ignores a word after a time. `ValueConversion` looked only for numeric offsets, and for one separator before the time.

**Fix.** Any letter after a time now fails the job, unless the suffix is known to change nothing: `Z`, `UTC`, `GMT`, or an `AM` or `PM` that agrees with the hour.

**Test.** `InferredTypeTest.storedTextLosesNoSuffixOfItsTime`.
