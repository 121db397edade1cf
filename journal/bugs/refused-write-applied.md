# A write that answered 507 was applied

Found by an independent tester (a model) of the store. With one node full and another paused, a conditional PUT answered 507,
but its object existed.

**Cause.** The leader checks for space at each attempt of a batch, and the sender took any 507 as final, even if an earlier
attempt was in the log or still under way. The check of the followers' space made this likely.

**Fix.** After a 507 for a batch with several attempts, the sender commits an empty batch with the same sequence number. It
returns the outcomes of an applied attempt, or prevents all attempts from being applied. If it fails, the answer is 503.
Such a refusal costs one small log entry.

**Test.** `WriterSessionTest`.
