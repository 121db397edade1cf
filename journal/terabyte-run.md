# A terabyte on 600 one-core workers

`benchmarks/large/surcharges.sql` deduplicates and joins two inputs that are not ordered by each other's keys. `bin/benchmark large-input` writes them in shards,
and with `--expect` computes the expected row count and hash sum in shards, with plain DuckDB and no exchange. Release 0.3.0 ran 308 GB of it on 128 workers of two cores in 140 s:
8.6 MB/s for each worker core.

## Questions that one machine cannot answer

On one machine all processes share a page cache, a disk and a loopback interface, so none has a worker's real limits.

1. Does a worker with one core, 4 GiB, a 24 GB disk and a link of about 100 MB/s stay alive and reach that rate, with default options? Does a store node with one core?
2. Over such links, what does the merge stage cost, and what does it save when workers are lost?
3. Do 600 workers cause false losses or takeovers?

The first two need only the large run's ratios: 1.7 GB of input for each worker, and two or three workers for each store node. So 24 workers answer them first.

## 24 workers

Commit `c6edad8b`, on 24 workers and 10 store nodes of one core, with 4% replays. Each line ran once, and traffic passed through tunnels that use the machines' cores.

| Run | Input | Seconds | Result |
|---|---|---|---|
| New processes; 4 zombies, 20 polling readers and `gc` | 39 GB | 175 | The oracle's row count and hash sum. 9.3 MB/s for each worker core |
| Half of the events | 21 GB | 94 | |
| The same; six workers lost 13 s apart, three with notice, each back after 15 s | 21 GB | 103 | The row count of the line above |
| The same without losses, with `stagewrite.size-scale=50`, so that the exchanges are merged | 21 GB | 313 | The row count and hash sum of the line above |

The last run is no measure of the merge's cost: the scale also makes batches 50 times smaller, so 29,000 of them overloaded the store with requests. It did show that
all batches of a stage read one index object, which overloaded its three store nodes. In the first run, the scan of the keys spent two thirds of its time uploading, because its output
is replicated, and the last stage took 43 s for 10 GB, with batches of up to 335 MB.

A merged terabyte needs more than 200 store nodes with 24 GB disks: three copies of the input, the largest exchange and the output are about 6.3 TB (calculated).

## 64 workers

The loan of 900 machines lasts 40 minutes and cannot be repeated, and the first rehearsal left two questions: does the plan with a position join, single copies of the keys and a
smaller last stage keep the rate on real links? Does the job survive the whole schedule of failures, with the coordinator and a store node in it? 64 workers and 32 store nodes answer both.

Commit `83da2fa4` ran 108 GB once without failures, and once with a quarter of the workers lost one by one and then a third of them, the coordinator and a store node at once.
Both had the oracle's row count and hash sum. They took 234 s (7.2 MB/s for each worker core; 8,900 CPU seconds of the workers) and 304 s.

The last 35 s of the first run were a tail on an idle cluster. One store node accepted half as many bytes a second as the others, and the batches whose files it held became stragglers.
Their speculative attempts made it worse: a file's store group followed from its batch index, so every repetition went to the same slow node. Repetitions now take any group.

## 600 workers before the load limits: the job did not finish

Commit `9254e521` had 1.06 TB of input in 5,850 files, and 290 store nodes of one core. At most 500 machines were available, so the 600 workers shared 200 machines of three cores;
each was pinned to a core and limited to 3.9 GB. The hosts were contended: in 30 minutes, the median store node lost 168 s of CPU time to other tenants, and the worst 640 s.

The job without injected failures ran for 740 s. It had then finished five stages, and 1,939 of the 2,006 batches of the join, and it made no more progress.
The rest could not have finished within the loan, so the machines were returned after 487 core-hours. **There is no checksum and no run with failures at this size.** The job had published nothing.

| Stage | Seconds | What happened |
|---|---|---|
| Scans of the shipments and the keys | 122 | 97% of the batches took about 50 s. The rest waited for the store |
| Rank the keys, and merge the result | 40; 5 | No long tail |
| Narrow scan | 241 | About 90% of the batches took 80 s, at up to 9.8 GB/s. The rest read from a few adjacent store nodes, which had collapsed |
| Join | Over 317 | Workers built and stored exchange index groups themselves. Then group 264 of the store stayed unavailable |

The coordinator kept its lease throughout. What failed was the bundled store under overload, and the clients' reaction to it:

1. **Retries have no bound on connections.** A request to a slow node times out after 1.5 s and is repeated through another node, which forwards it to the same three replicas. One node had 7,100 connections and sent
   almost nothing. Two replicas of group 264 reached their limit of 20,000 open files, so that they could not open their own log and bodies. One of them still reported that group as not open three minutes later. [store-overload](store-overload.md) has the later fix.
   A node must keep descriptors for its disk and its peers, and clients must stop sending to a group that is overloaded.
2. **A missing index group is built by every reader.** The workers' logs show them reading the records of whole groups and storing the same shards. The likely cause is that the coordinator's write failed during the outage; it logged that only
   at debug level. Now [only the coordinator stores a group](exchange-index-owner.md). This was not measured on machines.
3. **An overloaded node took its group's leadership back** about once a minute while the input was loaded, and the group was unavailable for minutes. That node was stopped before the job. A node now waits until its bodies are repaired,
   which this commit did not have.

Smaller findings: a failed probe of conditional writes left an object in the input's prefix, so the job was refused until the input was named by a glob. The ETA moved between 3 minutes and hours, because it follows the rate of the last minute.

The two rehearsals could not show the first finding, because 64 workers cannot open 20,000 connections. One machine can: it needs a store node with a low limit on open files, a throttled replica and many clients.

By the rate of the 64 workers, 40 TB would take 4,800 worker cores about 20 minutes (extrapolated). This run shows that the bundled store on one-core nodes does not support that extrapolation.

## 600 workers, with the store's load limits

Commit `0763ae99` had 1.06 TB in 5,850 files, and 250 store nodes of one core. The 600 workers again shared 200 machines of three cores, each pinned to one core and limited to 3.8 GB.
Both runs had 4% replays, four zombies, listings that were 2 s stale and 100 ms slow, ten readers that polled ten times a second, and `gc` every 20 s. Each ran once. The machines took 518 core-hours, two thirds of that before the input was loaded.

The store did not start at first, because [its nodes overloaded each other with probes](bugs/leader-search-overloads-group.md). The store nodes therefore ran a first version of that fix.
One of them then took several minutes to start, and stayed too slow to serve its group. It was stopped, and was down in both runs. The plan still had the [deferred deduplication](busy-stages.md) that was removed later.

### Without injected failures: 287 s

**The table had the oracle's 7,989,898,020 rows and hash sum,** 73694520100930638597981002295, in 2,400 files and 257 GB. The processes were new. Planning took 23 s, and the commit 119 ms.
Each of 18,360 table loads returned the old or the new row count, in 28 ms at the median, 426 ms at the 99th percentile and 2.4 s at most.

**The limit is about 42 s, so the job takes 6.8 times that** (calculated). The store must send the input once and two further copies of the output, 1,580 GB, and the best rate of a one-core node was about 150 MB/s.
The workers' least CPU time, scaled from [308 GB](where-the-time-goes.md), is 33 s. They used 93,700 CPU s, which is 1.5 times as much for each byte as at 308 GB. Other tenants took 11% of their time, and 14% of the store's.

A row has the load of all machines while its stage ran, so rows that overlap share it. A machine counts as done when it has no attempt of any stage, which hides the tails of overlapping stages.

| Stage | Start, s | Machines done: 50%, 90%, last (s) | Worker CPU: busy, stolen, idle (%) | Machine MB/s: out, in | Store: CPU, disk (%) | Store MB/s out: mean, highest | Attempts' time: fetch, queue, compute, upload (%) |
|---|---|---|---|---|---|---|---|
| Scan the keys, the shipments and their bound | 0 | 24.2, 24.4, 24.8 | 67, 9, 24 | 0, 50 | 46, 8 | 41, 56 | 55, 8, 26, 11 |
| Scan the narrow columns | 14 | 59.4, 59.8, 60.1 | 57, 11, 32 | 19, 45 | 38, 4 | 22, 48 | 53, 5, 28, 14 |
| Rank the keys | 36 | 70.5, 70.8, 71.1 | 54, 12, 34 | 33, 35 | 27, 0 | 3, 22 | 73, 3, 21, 3 |
| Join | 81 | 37.1, 38.9, 43.9 | 74, 12, 14 | 35, 37 | 27, 0 | 2, 22 | 42, 15, 39, 3 |
| Merge the ranks | 108 | 8.4, 8.7, 9.0 | 88, 10, 2 | 18, 14 | 28, 1 | 1, 5 | 22, 47, 14, 16 |
| Scan the matched rows | 126 | 70.4, 72.4, 76.9 | 81, 13, 6 | 26, 94 | 47, 4 | 60, 87 | 26, 24, 44, 6 |
| Write the partitions | 204 | 45.7, 51.9, 60.2 | 40, 12, 48 | 57, 30 | 61, 6 | 44, 82 | 14, 34, 16, 36 |

No worker waited for its disk. The slowest batches of the narrow scan and of the ranking took 38 to 46 s, where the mean attempt took 3.5 and 16 s. Near the end of the ranking, the group of another very slow store node had no reachable leader for some seconds.
The ranking spent 73% of its time fetching: each batch reads about 200 KB from each of 600 workers. The write waited for the store, whose one-core nodes had little idle time left after the stolen share.

### With failures: the job did not finish

The same processes ran it again while a quarter of the workers were lost within three minutes, half of them with notice, and each came back after 15 s. The active coordinator and a second store node were killed, and a third had a link of 10 MB/s.
The standby took over, and the scans finished. After about two minutes, three adjacent groups of the store became unavailable, and the ranking and the join, of which every batch needs objects of those groups, almost stopped.
The machines were returned four minutes later. **There is no checksum with failures at this size.** Each answered table load had the old row count.

| Cause | State |
|---|---|
| [All nodes searched for those groups' leaders](bugs/leader-search-overloads-group.md), which kept them down | Fixed, but not run at this size |
| Every consumer reads a short range of every object that a lost worker has in the store. Such reads were most of the 257,000 failed requests in the logs | [Fixed](exchange-adoption.md), but not run at this size |
| Every worker writes the same marker for each worker that it cannot reach, 13,000 times in all | [Fixed](exchange-adoption.md); its share of the load was not measured |
