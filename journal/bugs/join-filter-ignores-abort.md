# An aborted job's join filter blocked later jobs

**Found by** an independent tester (a model) of the exchange.

**Symptom.** After the abort of a join with a slow key on its small side, no later job ran.

**Cause.** The filter's query ran in the fetch phase, under a monitor and with fetch permits. A cancellation reached only the compute phase, and the supervisor watched only slot holders.

**Fix.** The query runs on its own thread, and attempts wait for it cancellably. The last one to leave interrupts it, so a moved prefetch loses no work. The supervisor kills a process whose filter ignores that.

**Test.** `ChildProcessesTest.abortStopsJoinFilter`.

**Cost and limits.** A slow filter of a running job still takes no slot.
