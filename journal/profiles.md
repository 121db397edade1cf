# Job profiles

## Problem

A job stayed at 12 of 13 batches, and nothing showed that batch's input, size, phase or spill. A failover then emptied
the job history, with the cause of each failure.

## Options

| Option | Verdict |
|---|---|
| Times in each fragment record | Not built. They would survive a failover, but cleanup deletes the records, and a profile would read 250,000 of them. |
| An event log and a history server, as Spark has | Not built. The log grows with the batch count, and needs another process. |
| Sums, five slowest batches for each stage and a sample of 2,048, in the coordinator, stored once when the job stops | Built. The measurements before a failover are lost; the outcome is not. |

The timeline drops every second sample when it is full, so it stays even over time without knowing the batch count.

## Measurements

- In `bin/benchmark coordinator-scale` (2.5 million batches, 6,000 workers), 35 of the process's 16,392 CPU samples were in the statistics: 0.2%.
  The profile is written after the client has its answer.
- A synthetic profile of 20 stages, 600 workers and a full timeline has 438 kB. Headless Chromium started, rendered its page and exited in 1.3 s.

## Beside Spark's and Trino's pages

This compares with descriptions of their pages; I did not run them. All three show a query's stages and their progress, and
Spark also has a timeline. They list every task. Ours has only a sample, and no operator-level figures, memory use or values of
hot keys. It names the bottleneck in a sentence, and needs no history server after a restart.

## Across a failover

A failover in the last stage of a 308 GB job left its profile with no measurement of the earlier five.

| Option | Verdict |
|---|---|
| Times in the fragment records | Exact, but a successor would read 250,000 records, and lost attempts have none. |
| In the lease | It is written twice a second for all jobs. |
| The job's profile, written while it runs | A late write could replace the final profile. |
| A record for each stage and generation, every 5 s | Chosen. A restarted stage starts empty without further code, and cleanup already deletes the prefix. |

## Progress

The same job showed "0 rows, 0.0 MB/s" and no ETA for 100 of its 140 s, because only published rows counted and later stages had no batch count.
Progress now counts the bytes that batches read. A stage that has not started has the planner's estimate, corrected by the ratio of output to input that its
dependencies have measured. The ETA first assumed that later stages read at the rate of the last minute.

In the [run of 1 TB](terabyte-run.md), that rate fell almost to 0 in each stage's tail, and the ETA moved between 3 minutes and hours. It now uses the mean rate since the job's first progress,
which includes the earlier tails. In `ProgressBarTest`, half of a job takes 100 s and a tail then runs 500 times more slowly for 200 s: the ETA grows from 100 s to 298 s, where the
old rule gives 14 hours (calculated). The cost is that it follows added workers slowly. The larger of both rates would follow them, but would be too low after every fast scan. The displayed rate is still that of the last minute.
