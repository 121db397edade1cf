# Tests that failed now and then

An independent tester (a model) found these causes. Two more have their own entries: [a late renewal](late-renewal-ends-statement.md) and [the store's id](store-id-split-by-retry.md).

| Test | Cause | Fix |
|---|---|---|
| `ChildProcessesTest.requestsThatATimeoutInterruptedRunAgainConcurrently` | It waited for the planning process to be killed. A process that was still starting read the job's state after the timeout, answered at once, and was rightly not killed | The test pauses that process first, so that it cannot answer. Its limits and assertions stay |
| Any test with a local cluster (by reading) | Three port finders released a port before its node bound it, and did not hold it while the node was stopped | `PortReservation` holds the UDP ports of the same numbers, and also serves `cluster start`. `ClusterFixture` holds a bound socket that does not listen |

Aligned blocks of ports with one sentinel were considered. They leave only 171 ranges, so a cluster that is stopped as a whole would lose its ports more often.

`bin/test` now also runs `bin/test-airflow`, which holds the only tests of several earlier bugs.

`test_clear_after_edits_and_recreated_run` in that suite failed once, and every later test then timed out. A task's process exited 5.9 s after its run was marked successful, and the test cleared the run while the scheduler recorded that exit. SQLite has no row locks, so Airflow 3.1.8's scheduler ended with `StaleDataError`. `await_tasks` now also waits until the scheduler has committed each exit. Restarting the scheduler was considered: it would hide other crashes. The cause was read from the scheduler's log and was not reproduced on demand.
