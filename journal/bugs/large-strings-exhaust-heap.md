# A few strings of several megabytes exhausted the heap

**Found by** a developer (a model), who reproduced a known issue from an independent tester (a model) of stress and sizes.

**Symptom.** With a heap of 256 MB, 30 strings of 8 MB ended the process with exit code 137: in an exchange, in a plain write, and in a write of one partition for each.

**Causes.**
- `BlockWriter` and `ChunkEncoder` divided a chunk by its mean row size. Adjacent large rows among 2,000 small ones fell into one slice, which is copied several times.
- `ColumnStatistics` kept the whole minimum and maximum of each open row group, and no memory limit counted them.

**Fix.** In a chunk above 16 MiB, `RowSlices` halves a slice until its measured size fits. Statistics keep the first 1,024 bytes, which give the same stored bounds.
The partitioner still compares whole values.

**Test.** `LargeStringTest`. Its three jobs, on an equivalent input, exited with 137 on the build before the fix.

**One huge value** is still copied whole, several times. A heap of 256 MB wrote single random strings of 20 to 63 MB, and was exhausted by one of 128 MB. So a row above a quarter of the heap
now fails the job with its size and the setting (`LargeStringTest.refusesRowAboveQuarterOfHeap`).

**Open.** Several slots that each hold a row near that limit can still exhaust the heap. Pages and blocks would have to be built outside it, which was not tried.
