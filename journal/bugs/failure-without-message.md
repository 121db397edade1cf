# A failure without a message could not be decoded

**Found by** an independent tester (a model) of the cluster's fixes, as a lead. No sender of such a failure was found in this project.

**Symptom.** JSON with a `code` and no `message` was malformed, which hid the code.

**Cause.** The limit on the length of a message read it without a check.

**Fix.** A missing message is empty.

**Test.** `FailureTest.failureWithoutMessageKeepsItsCode` failed with a null `message`.
