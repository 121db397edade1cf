# The passes of a batch that ran out of memory overflowed an `int`

**Found by** an independent tester (a model) of multi-stage execution.

**Symptom.** After a batch of 128 exchange partitions ran again in 64 times the passes, the job counted 3.3 of 13.2 million events, and exited 0.

**Cause.** `Pass.selectRange` multiplied the number of parts by the pass index in `int`.

**Fix.** It computes in `long`, and refines the parts only as far as their count fits an `int`. `BatchTiling` checks the passes before they run.

**Test.** `PassTest`, with up to 16,384 partitions and 1,048,576 passes.
