# A corrupt vote file left a single node unready

**Found by** an independent tester (a model) of the store.

**Symptom.** The node never became ready, although its log was intact.

**Cause.** Only an empty vote file was reset.

**Fix.** A missing or malformed one is reset too. A corrupt log or snapshot still leaves the node unready, since it may be the only copy of acknowledged writes.

**Test.** `SingleNodeLogTest.restartsWithMalformedOrMissingVote`.
