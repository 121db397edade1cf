# Two cluster starts orphaned nodes

Found by an independent tester (a model), testing the operator's tools. `cluster stop` then exited with 0 while nodes ran.

**Cause.** The last writer of `cluster.json` recorded the processes that had failed to listen.

**Fix.** `cluster start` holds a file lock.

**Test.** The tester's script, on real processes; the project has no test of it.
