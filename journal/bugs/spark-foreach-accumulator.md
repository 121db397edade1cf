# A Spark overwrite erased an append after a read into an accumulator

**Found by** an independent tester (a model) of the fixes of the clients.

**Symptom.** `foreach` summed the table into an accumulator, a rival appended, and the overwrite with the sum erased the append. It was a regression.

**Cause.** `foreach` was taken to return nothing to the driver.

**Fix.** Spark's records omit unnamed accumulators, so every `foreach` counts as a read. It counts only if no other read does, so that it hides none, and not if the writing thread made all later commits.

**Cost.** Independent local rows need `base-version` after a `foreach` on the table and a rival's commit.

**Test.** Two forms of `HiddenSelfReadTest.keepsAnotherThreadsAppendAfterAPossibleRead` had no refusal without the fix.
