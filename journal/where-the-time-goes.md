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
