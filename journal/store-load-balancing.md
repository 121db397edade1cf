# Large transfers and the store's load

## Problem

With 128 workers and 72 store nodes, the stage that wrote 75 GB took 42 s, and its workers were half idle. The nodes received 2.5 to 5.3 GB, and in the last 12 s fewer than 20 received anything.
119 batches were repeated as `SLOW_WORKER`. One node capped at 10 MB/s gave the write a tail of 36 s, and a scan one of 8 s.

Workers had never balanced their names. `Attempt` asked its store whether a name was balanced, and a worker's `RecordCache` did not pass the question on, so every name was.

## Design

| Part | Decision | Alternative |
|---|---|---|
| The group | The balanced name, unless one of two random names has less backlog on its three nodes | Learning from a worker's own uploads: it makes only a few |
| The receiving replica | The one with the least to forward | The fewest requests of this client, which is almost always a tie |
| A slow transfer | Starts again at another replica, under the same name, if that should halve its remaining time | A new name. The store already drops a slow replica that does not forward, so only a single copy needs one |
| The standard of speed | For a read, the client's latest reads. For an upload, the lower of its own rate and the one that the nodes report | Only the client's own: its first upload would have none |
| Unknown endpoints | One hint predicts all, if the endpoints are in the order of `--peers` | A forwarded request to each node from each worker |
| Speculation | An overtaken upload does not make its worker slow. If more than 2% of the slots have overdue uploads, these get four times the timeout | Never duplicating an upload: on S3, nothing else ends a slow one |

A batch's last file also no longer pauses the computation when the heap for uploads is taken, because that pause counted as computing. The changes to speculation have tests, but their gain was not measured.

## Measurements

15 store nodes ran in network namespaces, with links of 20 MB/s and a slow one of 1 MB/s, on 10 cores of a machine whose load average was 35 to 60. Sizes were a fifth of the large run's, the nodes' chunks and socket buffers included.
45 simulated workers, each with its own client, computed for 2 s and uploaded a file of about 15 MB, 90 times in all (1.3 GB). A read phase fetched 270 such files in six ranges each, and compared every byte.
The links and the first computation need about 15.5 s for the writes, and 16 s for the reads (calculated). Old and new clients alternated on one store. Each cell has three runs, as seconds until 90% of the workers and the last had finished.

| Case | `6ca759f1` | Balanced names, the new choice of a replica, and moves | Also the choice of a group |
|---|---|---|---|
| Writes | 28.5, 30.8; 22.8, 26.0; 22.8, 27.1 | 17.1, 19.4; 17.0, 17.9; 17.0, 19.1 | 17.5, 19.1; 17.9, 18.5; 17.5, 18.9 |
| Writes, one slow node | Three runs on another store were stopped after 100 s | 17.1, 20.8 (one run) | 18.0, 19.3; 17.8, 19.1; 18.6, 19.3 |
| Reads | 19.0, 19.1; 20.2, 20.3; 19.8, 20.0 | | 17.4, 17.6; 17.6, 17.8; 17.8, 18.1 |
| Reads, one slow node | 40.6, 50.4; 49.1, 59.8; 39.5, 43.8 | | 20.4, 23.0; 19.3, 21.6; 19.5, 22.9 |

- With the nodes' own chunks, balanced names alone took 29.8 s, and random ones 25.8 s (one run each): one node then forwarded seven times as much as another. So the choice of the replica matters most.
- The choice of a group gained nothing on equal nodes. It is kept for nodes that differ, and for single copies.
- **A slow node still costs the reads 21 to 31%.** It is a fifteenth of this store, and its two neighbors each send a quarter more. The slow node repairs its copies after the writes, in 13 s once its link is restored.
- Healthy reads were within 13% of their limit, so the transfer window and the pacer cost at most that. The run did not have 48 reads for each node, as 600 workers could.

With the nodes' own chunks, nine links of 100 MB/s and 27 workers, 54 files of about 55 MB took 15.3 s, and 13.9 s with one link at 5 MB/s (one run each, the first on a new store). The limit is about 12 s.

`benchmarks/large/surcharges.sql` ran once in each case, with 48 million events, four workers and nine nodes. All four runs had the oracle's checksum. With a slow node, the second scan took 18.3 s instead of 85.6 s,
and the write 13.4 s instead of 25.5 s. Without one, the write took 9.3 s instead of 10.8 s.

## What failed

- **Avoiding the groups of a repairing node.** A healthy node is dropped from an upload now and then, and five of 15 groups got nothing for 4 s. Its missing bytes now count as backlog.
- **Counting a chunk when it arrives.** A node buffers 16 MiB of each upload, so one whose outgoing link was full seemed idle.
- **Two moves at most, and a mark that only expires.** A read left two busy replicas and stayed at the slow one, for up to 65 s.
- **Judging a read from its request.** A quarter of the reads left a healthy node's queue for the end of another.
- **No standard before the first read.** All ranges of a worker's first file could stay at the slow node, for 30 s.

## The cost under overload

In `store-overload-table`, the 15 s after the load on one object of 4 MiB rises 50-fold moved 26 to 29 MB/s instead of 33 to 35. The likely cause is that reads which have all become slow at once are abandoned.
A transfer now stays while the other replicas refuse requests. That restored the row with 1 MiB (29.8 to 36.3 MB/s, against 37.7; one run each), but not this one. Neither did ranking a refusing node as degraded,
nor staying while the others are marked as slow. The large writes were unchanged at ten times their load, and no request failed.
A run that started at 50 times the load and lasted 50 s moved 37.7 MB/s, against 31.3 with the old client (one run each), so the loss seems confined to a sudden rise.
