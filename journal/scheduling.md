# Scheduling batches on workers

## Problem

In the first version each slot made one blocking HTTP request for each batch. That held a
coordinator thread for every idle slot (6,000 at the scale target), left a core idle during each
fetch and upload, and noticed a dead worker only after a 5 s lease. A lost response also lost its
assignment until the lease ran out.

## Transport

| Option | Verdict |
|---|---|
| Asynchronous long polling, with many batches in one exchange | Designed, not built. A worker that finishes a batch while its poll is parked needs a second request, and two requests in flight need sequence numbers and reconciliation after every loss. |
| A poll that only wakes the worker, and a separate exchange | Designed, not built. Simple, but it adds a round trip to every wake-up. |
| One WebSocket from each worker to every coordinator | Chosen. Messages are ordered, a closed socket reports a dead process at once, and the first message of a connection carries the worker's whole state, so nothing is ever reconciled. |

Events that occur before the worker's sender thread runs share one message. There is no timer to
gather them, so a small job waits for nothing.

## Prefetch and the tail

An attempt is one thread that fetches, computes and uploads, and holds a slot only while it
computes. The coordinator keeps `1 + ceil(2 * latency / compute)` batches on each slot, between 2
and 32 and within 256 MB. Latency is the measured round trip plus the fetch, so a slow network
deepens the queue without a setting. Each delivery counts as `1 / depth` of a slot. With a plain
count, a job of tiny batches would keep every queue too long for a job of large ones.

Prefetch hoards work at the end of a job. Turning it off near the end needs a guess of what "near"
is. Instead, an idle slot takes a waiting batch from the longest queue, which costs one fetch. Only
then are running attempts duplicated: after 1.5 times the median, or at once on a worker whose
batches compute 2.5 times slower than the median. speculation.md replaces that rule, and fast-commit.md
adds a bound on prefetch.

Until one batch of a job has finished there is no median, and the threshold is 90 s. A shorter one
would run every long single-batch query twice.

## Whose fault is a failure

- Counting a worker's death against its batches fails healthy jobs when 10% of a fleet is killed.
  Not counting it lets one batch kill every worker in turn. So a death only moves the batch into a
  child process, where blame is exact and a crash costs no worker. The price is one JVM start for
  each slot that is lost.
- A worker with a full disk fails fast, so it is always the first to ask for a retry, and would use
  up a batch's four failures. Retries therefore avoid workers whose last attempt of the job failed,
  unless all have.

## Inputs travel with assignments

Plans are stored in chunks of 1,000 batches, and consecutive batches go to different workers. With
600 workers each would read all 250 chunks, one for every two batches that it runs. The coordinator
now reads each chunk once and sends the input with the assignment. This was found by arithmetic,
not by a profile, and its gain has not been measured alone.

## Measurements

The machine ran other builds at load averages of 40 to 100 on 32 cores, so rates are lower bounds.

`JAVA_TOOL_OPTIONS="-Xmx1g -XX:MaxDirectMemorySize=4g" bin/benchmark coordinator-scale`, one run: a
real coordinator, 6,000 simulated workers and 2.5 million batches on a simulated store. It took
9,942 batches/s, used at most 565 MB of heap after a collection, and committed in 116 ms at 20 ms a
request. The direct memory holds the simulated store.

The first version of that benchmark reported a commit of 1,444 ms at 250,000 batches. Its workers
finished instantly, so the last record waited behind about 20,000 others for the 256 threads that
check files, which take 12,800 records/s at 20 ms. The last batches now arrive at 4,000/s. Above
12,800/s that queue is real.

With `-Xmx512m` and `--batches 250000 --workers 600`: 13,682 batches/s, 130 MB and 81 ms.

`bin/benchmark fault-overhead --batches 120`, eight workers, three alternating runs:

| Fault | Without it | With it |
|---|---|---|
| One worker at a tenth of its speed | 3.16 s (3.07 to 3.30) | 3.42 s (3.33 to 3.43) |
| One worker killed and restarted | 3.82 s (3.59 to 4.32) | 6.64 s (5.70 to 8.54) |

The slow worker adds 8%. Its lost capacity alone adds 12.7% to the computing part of a job on eight
workers, so 3% needs about 30 workers. The killed worker's cost is probably the start of the child
process, which a job this short cannot hide.

`bin/benchmark tiny-batches --batches 20000` on 12 cores that other builds also used: 424, 467, 631
and 488 batches/s, which misses the 3,000 required. In the best run a batch cost 7.7 ms of CPU in
the three stores, 5.7 ms in the worker and 0.9 ms in the coordinator. The worker's connection and
sender threads took 5% of its CPU; its profile is led by DuckDB's three statements for each batch,
then by the S3 client. At 14 ms a batch, 3,000 batches/s needs 43 cores, so the next gains are in
the store's requests and the engine's fixed cost, not in scheduling.

`bin/benchmark small-job`, ten runs: 0.29 s (0.25 to 0.39) from a running client, 0.85 s (0.78 to
2.76) with the command, which misses the 0.5 s required, and 1.58 s (1.40 to 1.82) in process. The
command loads no DuckDB or AWS class; the rest of its time is the JVM, picocli and Jackson.

What overlapping fetch, compute and upload gains by itself has not been measured on quiet cores.
Note that the reference workload's 32 batches and two replays take five rounds of eight slots, and
leave six slots idle in the last.
