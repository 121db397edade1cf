# A thread limit stalled a coordinator, or failed its commit

**Found by** an independent tester (a model) of stress.

**Symptom.** After 3 s without new threads, a healthy-looking coordinator ran no timers. A commit failed under a limit of 512.

**Cause.** A pool dropped the task whose thread did not start, and errors of tasks were only logged. Each parallel call had its own bound, up to 1,024, and nested calls multiplied them.

**Fix.** A failed thread start, or an `Error` other than a stack overflow in a background task, halts the process. All parallel calls share 384 threads, and a caller that gets none works alone. Reads of records and checks of files use 256 each.

**Test.** `FatalErrorsTest`, `ParallelismTest`.

**Cost and limits.** Reading records after a failover has a quarter of its concurrency, and checking files an eighth. The time was not measured. The manual's thread counts come from the code.
