# A large list in an exchange ended the engine process

**Found by** an independent tester (a model) of stress and sizes; it was a known issue.

**Cause.** At the memory limit `duckdb_list_vector_reserve` throws a C++ exception that the driver does not catch.

**Fix.** Before a vector grows to 1 MiB or more, `AllocationProbe` allocates as much in a query on a second connection. That frees the memory, or gives
an ordinary error, after which the batch runs again with more. With 30 lists of 4 MB in one window, four slots of 128 MB now succeed; one reports that it is out of memory.

**Cost.** About 0.7 ms for each such vector: 19 to 23 s of CPU, against 17 to 18 s in 0.2.0, for a window over 1.6 million lists on a loaded machine.

**Open.** A smaller vector, or another thread of a stage of one batch, can still meet the limit. Neither was seen, also not in nine later windows over lists of 240 bytes to 4 MB on three slots of 64 MB, of which seven
failed with an ordinary error. The driver binds no call that
passes a vector outside the limit.

**Test.** `BlockRoundTripTest.reportsListThatExceedsTheMemoryLimit` ended its JVM with code 134 without the fix.
