# copy ran out of memory in a small heap

Found by an independent tester (a model), testing the operator's tools. On a machine of 2 GiB every `copy` was killed.

**Cause.** Its buffers had a fixed limit of 512 MiB.

**Fix.** The limit is at most a quarter of the heap. A single file must still fit.

**Test.** The tester's script, on a real process; the project has no test of it.
