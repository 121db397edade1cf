# Large transfers and the store's load

## Problem

With 128 workers and 72 store nodes, the stage that wrote 75 GB took 42 s, and its workers were half idle. The nodes received 2.5 to 5.3 GB, and in the last 12 s fewer than 20 received anything.
119 batches were repeated as `SLOW_WORKER`. One node capped at 10 MB/s gave the write a tail of 36 s, and a scan one of 8 s.

Workers had never balanced their names. `Attempt` asked its store whether a name was balanced, and a worker's `RecordCache` did not pass the question on, so every name was.
