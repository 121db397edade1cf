# A large plan reserved more batch indexes than a job has

- **Found by:** an independent tester (a model).
- **Symptom:** The medians of four columns of 10 TB were refused.
- **Cause:** Each stage reserved 32 times its estimated batches, and only the stages for hot keys shared a budget.
- **Fix:** The limit for one stage is halved until the plan fits. Other plans are unchanged. Cost: the largest stages have less margin before their batches grow.
- **Test:** `InputSizeTest.manyLargeStagesShareTheReservedBatchIndexes`. No such job was run.
