# A disk that was full at a worker's first batch failed later jobs as invalid input

**Found by** an independent tester (a model) of clusters.

**Symptom.** One of three workers had 256 KB free when its engine process first needed zstd. After the space had returned, every job with an exchange still ended with exit code 7:
"Invalid Input Error: NoClassDefFoundError". No row was wrong.

**Cause.** zstd-jni unpacks its library into the scratch directory. A class whose initializer fails is unusable for the life of the JVM, and nothing replaced the process.
The scans recorded only exceptions and lack of memory, so DuckDB passed this error on as invalid input, which is never retried.

**Fix.** Both scans record a `LinkageError` as an ordinary failure, so the batch runs elsewhere. An engine, planning, query or verification process reports a failure with that cause, and then exits.

**Tests.** `BlockRoundTripTest.linkageErrorOfAScanIsNoInvalidInput` got `INVALID_INPUT`. In `ProcessExecutorTest.processThatCannotUnpackALibraryIsReplaced`, the second batch failed too.

The tester's script now commits all four jobs.

**Cost.** The exit restarts the other attempts of the process, and repeats with each failed attempt while the disk stays full.
