# Where the time of a large job goes

The job is that of [the terabyte run](terabyte-run.md): `benchmarks/large/surcharges.sql`, a deduplication and a join. These runs are of commit 883dc210, and of 308 GB.

128 workers and 72 store nodes of 2 cores, and 2 coordinators. A machine has 24 GB of free disk, and its traffic passes through tunnels that use its CPU. Hosts are shared.
The input is 9.5 billion events and 1.15 billion shipments, 308 GB. The output is 2,360,077,399 rows, 75 GB. Each run had 4% replays, two zombies and a polling reader.
**This is not the full size:** the target is 600 workers and 40 TB. **All five runs had the expected row count and hash sum,** 21767856585066910433541997054.
Each ran once. The machines took 194 core-hours: 60 to start and load them, and about 20 for each ordinary run.

| Run | Seconds | f4a57422 |
|---|---|---|
| Default options, new processes | 155 | 156 |
| Default options | **129** | 140 |
| One store node's link capped at 10 MB/s | 171 | |
| Merged exchanges, forced by `stagewrite.size-scale=10` with `--batch-size 380MB` | 247 | |
| The same, while 32 workers (half with notice), a store node and the active coordinator are lost | 296 | |

**The limit is about 32 s, so the job takes 4.0 times that** (calculated). The store must send the input once and two further copies of the output, 458 GB. The best rate that
a store node sustained was 200 MB/s, and there are 72. The workers' least CPU time is about 5,800 s, or 23 s on their 256 cores: an estimate of 3,200 s for the network, 2,200 s
for zstd and 400 s for hashing. They used 20,000 s. The store sent 631 GB, and its mean node sent 68 MB/s.

The run of 129 s had 1.6 s of planning and a commit of 42 ms. The shares of CPU and the rates are measured up to the time at which 90% of the workers were done.

| Stage | Workers done: 50%, 90%, last (s) | Worker CPU: busy, stolen, idle (%) | Worker MB/s: out, in | Store: CPU, disk (%) | Store MB/s out: mean, highest | Attempts' time: fetch, queue, compute, upload (%) | GB sent: workers, stores |
|---|---|---|---|---|---|---|---|
| Scan the shipments and the keys | 6.7, 7.1, 8.0 | 88, 7, 5 | 0, 43 | 35, 11 | 79, 109 | 25, 25, 45, 5 | 0, 37 |
| Rank the keys | 8.1, 8.8, 9.8 | 77, 15, 8 | 61, 61 | 16, 1 | 5, 9 | 42, 15, 40, 3 | 65, 3 |
| Scan the narrow columns | 12.5, 13.2, 13.9 | 85, 9, 6 | 1, 60 | 38, 9 | 109, 133 | 23, 26, 45, 6 | 2, 100 |
| Join | 14.8, 15.8, 16.7 | 82, 12, 6 | 46, 47 | 12, 0 | 1, 3 | 26, 29, 43, 2 | 91, 2 |
| Scan the matched rows | 33.1, 34.5, 36.2 | 83, 10, 7 | 10, 73 | 35, 6 | 120, 153 | 22, 26, 45, 7 | 43, 295 |
| Write the partitions | 26.0, **29.6, 42.0** | **44, 8, 48** | 49, 26 | 58, 13 | 87, 132 | 11, 17, 35, 37 | 184, 194 |

No worker waited for its disk. A dashboard's table load took 11 ms at the median and 340 ms at the 99th percentile; the slowest under failures took 3.6 s.

**Why the last ones were last**

- In the first five stages the workers are busy, and each tail is 1 to 2 s. They need less to do: the events are scanned three times, for 432 GB, and the 20,000 CPU s are about what f4a57422 needed (21,000).
- The write waits for the store. Almost nothing is uploaded in its first 5 s. In its last 12 s fewer than 20 store nodes receive anything, at their full rate: the busiest got 5.3 GB and the idlest 2.5 GB.
  119 batches were repeated as `SLOW_WORKER`. The stores forwarded 194 GB, where the output's two further copies are 150 GB.
- With one slow store node, the write's tail grows from 12 to 36 s, in which only that node receives, at 10 MB/s. The second scan's tail grows from 2 to 8 s. The slow node's neighbours then send up to 200 MB/s.
- **The three merges take 99 s for 171 GB, with the workers 60% to 69% idle.** Every exchange of 500 GB or more takes this path. A merge stage is one round of 265 MB batches that fetch, compute and then upload, with a tail of up to 10 s.
  One store node sent 2 MB and another 5.1 GB. The scale also gave the write only 240 batches. Some store disks were full in the later stages of both merged runs, which may have slowed them.

One store node held 2,200 descriptors at its peak.

## Questions for separate machines

On one machine, the network costs almost nothing, and processes borrow each other's cores. Each question has the smallest cluster that answers it.

| Question | Machines |
|---|---|
| What do a worker's cores compute in the busy stages, and how much of that is the network? Did the store's load limits slow the job down? | 16 workers and 9 store nodes of 2 cores, on 38 GB: the ratios above |
| Is a dashboard's slow table load spent in the store, or in the network's queues? Do three one-core workers on a machine work, as the run of 1 TB needs? | 24 workers and 10 store nodes of one core, on 42 GB: the ratios of that run |
| Do the changes to uploads, merges and scans meet their targets, beside 883dc210 on the same machines? | Those of the table above |
| Does [1 TB on 600 workers](terabyte-run.md) finish, with the oracle's checksum? | 600 workers, and enough store nodes for three copies |

## The two small clusters

With 16 workers and 9 store nodes, 6ca759f1 took 75.5 s and 883dc210 took 77.9 s (one warm run each), so the store's load limits cost nothing visible. The tunnels took a tenth of the workers' CPU time, and zstd a fifth of their engines'.
On other machines of that size, a build with [load balancing](store-load-balancing.md) took 70.0 s twice, and 68.6 s with one store node's link capped at 10 MB/s.

A dashboard's table load needs four round trips, of which two meet busy store nodes. During the job, on nodes of two cores:

| Measure | Median, ms | 99th percentile, ms |
|---|---|---|
| A TCP handshake with a store node, which runs no code of the store | 3 | 37 |
| A request that the node refuses at once | 4 | 86 |
| A table load | 17 | 220 |
| The last two with `TCP_NOTSENT_LOWAT` of 128 KiB and one write for each pass of the event loop | 4; 18 | 73; 244 |

**A wrong guess: that large writes hold the event loop.** Limiting them changed nothing, and was not committed. On one-core nodes, an event loop ran for 2.4 s of 57 s and waited 30 s for the CPU.
One handshake alone nearly takes the target of 50 ms. A cached pointer would meet it, but a load could then miss a commit that has returned.

## After the changes

The machines were those of the first table in number and size. Each line ran once, in this order. The new build is 8491fc83 with the change of 8741025f, so it still had the [deferred deduplication](busy-stages.md);
its removal was not timed on these machines. The checksum was read after the two runs in bold, and was the oracle's.

| Run | 883dc210, s | New, s |
|---|---|---|
| Default options, new processes | 161 | 123 |
| Default options | 127 | **112** |
| Merged exchanges (`stagewrite.merge-threshold-bytes` of 20 GB), while 32 workers, a store node and the active coordinator are lost | | **154** |

The last run takes 1.38 times the direct time, with its failures. It is not comparable with the 296 s above, which forced its merges through much larger batches. Merges without failures, and a slow store node, were not run at this size.

**112 s is 3.5 times the limit of 32 s.** The workers used 17,600 CPU s in place of 20,300, and the store sent 601 GB in place of 642. Planning took 2.4 s, and the commit 76 ms.
A table load took 21 to 30 ms at the median and 156 to 198 ms at the 99th percentile, against 298 to 350 ms; one handshake took 48 ms there.

| Stage | Start, s | Workers done: 50%, 90%, last (s) | Worker CPU: busy, stolen, idle (%) | Worker MB/s: out, in | Store: CPU, disk (%) | Store MB/s out: mean, highest | Attempts' time: fetch, queue, compute, upload (%) |
|---|---|---|---|---|---|---|---|
| Scan the keys, the shipments and their bound | 0 | 8.9, 9.1, 9.5 | 84, 10, 6 | 0, 64 | 44, 17 | 118, 195 | 34, 20, 39, 7 |
| Scan the narrow columns | 5 | 14.1, 14.3, 14.7 | 84, 14, 1 | 32, 73 | 33, 8 | 77, 134 | 25, 18, 51, 6 |
| Rank the keys | 10 | 17.4, 17.6, 17.9 | 84, 15, 1 | 51, 61 | 21, 3 | 20, 37 | 28, 18, 50, 4 |
| Join | 20 | 10.2, 11.1, 12.4 | 80, 12, 8 | 40, 40 | 16, 1 | 3, 5 | 29, 23, 46, 2 |
| Scan the matched rows | 33 | 34.7, 36.3, 38.5 | 82, 12, 6 | 10, 71 | 35, 7 | 117, 155 | 22, 27, 46, 5 |
| Write the partitions | 72 | 23.7, **27.3, 37.8** | **46, 13, 41** | 48, 25 | 55, 12 | 84, 132 | 13, 24, 20, 42 |

### What stands in the way

- **The first four stages fell from 51 to 33 s, and the last two did not gain:** they took 71 s before, and 76 s now.
- **The last scan is busy for 38 s,** and takes 7,600 CPU s, of which the tunnels take 840. It fetches and decompresses every payload to keep a quarter of them. With the work before it, the workers need 56 s of CPU time for each core before the write begins.
- **The write still has a tail of 10 s** (6 s in this run of 883dc210, and 12 s in the first). The store nodes received 2.4 to 4.1 GB each. The nine that received most in the last 9 s had lost 26% to 59% of their CPU time to other tenants, against a mean of 17% over the job.
  An upload moves only if another replica would be several times as fast, and a node at half speed does not meet that. The local experiments had equal nodes and one at a fraction of their speed, so they did not show this.
- A file's upload starts when the file is complete, so the store is idle for the write's first seconds.
