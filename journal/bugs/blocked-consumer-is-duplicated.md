# A consumer that waited for lost input was duplicated at every tick

- **Found by:** an independent tester (a model), with one of three workers dropping its large packets.
- **Symptom:** Up to 5,531 duplicates failed at once, and the job took 148 s in place of 7. Its rows were right.
- **Cause:** The consumer's first attempt hung, so it stayed the oldest straggler. Each duplicate used the tick's budget, and the hung recomputations got none.
- **Fix:** A batch that waits for lost input is no straggler. The tester's job then took 20 s with 10 such duplicates, in one run; it had stalled in only 4 of 9.
- **Open:** With eight slots a worker there were few duplicates, and the job still took 118 s. That cause is unknown; [a stage's first batch](first-batch-hangs-in-upload.md) is a candidate.
- **Test:** `LossRecoveryTest.duplicatesNoConsumerThatWaitsForLostData` counted 110 duplicates without the fix.
