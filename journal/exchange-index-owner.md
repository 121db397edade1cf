# Only the coordinator stores exchange indexes

In the [run of 1 TB](terabyte-run.md), the coordinator's write of an index group probably failed during an outage of the store. The write was best-effort, because any reader
could build a missing group. So 600 workers each read the group's 256 records and stored its shards, on the nodes that had just failed. The first fix repeated the coordinator's write five times.
That left the same load after a longer outage, after a failover, and for a damaged object.

## Options

| Option | Result |
|---|---|
| Repeat the write five times (commit `864bab2d` has it) | Removed. It only moves the limit. |
| Readers elect a builder by a conditional write | Not built. It also serves `job run-batch`, but all readers write and poll one key, and a builder's death needs a timeout. |
| Write a stage's record only after the indexes | Not built. It adds a serial write to every stage, and stages with fixed batches have no record. |
| **Dispatch waits for the indexes, and a worker reports an unreadable one** | Chosen. |

## The contract

1. The coordinator opens a stage only once the store has the indexes of its dependencies. A failed write is an ordinary step of the job, which is retried for 15 minutes.
   A successor sends one `HEAD` for each group, and builds those that are missing.
2. A worker never writes an index. Its attempt fails with the group's id, and counts against neither the batch nor the worker.
3. The first report starts one rebuild, during which the job assigns nothing. A report of an attempt that was assigned before the rebuild's end starts none.
   After three rebuilds of one group, the job stops.

The write still starts when a group's last record arrives, and overlaps the stage record's. A job without failures sends no further request.

For one missing group and 600 workers, the old design read up to 153,600 records and wrote the group 600 times (calculated). `IndexRepairsTest` has 600 scripted workers report
one group, half of them late, and counts one rebuild. `WorkerExchangeTest` fails six writes of a group, and deletes one below its readers, on real workers. This did not run on many machines.

Processes of `job run-batch` have no coordinator, so each still builds a group that it does not find.
