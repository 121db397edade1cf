# Overload of the bundled store

[The run of 1 TB](terabyte-run.md) stalled because two replicas of one group reached their limit on open files and did not recover.

## Reproduction

`bin/benchmark store-overload --directory D` starts six nodes. The three replicas of group 0 share one core. Clients of 16 threads each read 2 MiB objects of that group with a skew and verify them;
a tenth of the requests are uploads. Another client renews a lease in the same group. 32 threads already saturate the replicas, so 320 and 3,200 threads are 10 and 100 times that load.

With 1,024 open files and 3,200 threads, the old code failed as it had on 290 machines. The logs showed a further fault: **19 times, a node moved an intact replica to `corrupt-replica`**,
because two failed attempts to open it counted as damage, whatever their cause. The delay between attempts also doubled towards an hour.

## Design

| Part | Decision | Alternative, not built |
|---|---|---|
| Descriptors | Each kind of connection and request has a fixed share of the limit, weighted by the descriptors that it holds | One counter for all: transfers could then displace a lease |
| Connections | At the limit, the port stops accepting. From two thirds, responses say `Connection: close` and idle connections are closed | Closing new or recently used connections: a client takes a reset for a failed node, and moves to a forwarder |
| Requests | Refused at once, with a header that tells overload from failure | A queue in the node: it holds descriptors, and its entries outlive their clients |
| Abandoned reads | Stop before and during verification. A hedged read that has lost is aborted | |
| Client | One interval for each endpoint and process. It doubles after a refusal, and shrinks by an eighth after a success | A window of concurrent requests: a reader that waits for another read could deadlock it |
| Replica | A lack of descriptors does not count as damage, and the replica waits for 32 free ones | |

A refusal also counts as an answer of a single copy's holder. Otherwise five seconds of overload would report the copy as lost.

## Measurements

All runs shared a machine of 32 cores whose load average was 140 to 200, and the clients, including that of the lease, shared one JVM on three cores. So throughput varied by a factor of two between equal runs,
and only the failures, the descriptors and the large differences mean anything. Each cell lists every run; a phase lasted 15 to 25 s. "Static" lacks the rule on slow lookups below.

| Open files | Code | MB/s at 32; 320; 3,200 threads | Longest renewal at 320; 3,200, s | At 3,200: peak descriptors | Failed requests | Seconds from the end of the load until all nodes were ready |
|---|---|---|---|---|---|---|
| 1,024 | Old | 169; 170; 42 | 7.4; 66.8 | Not sampled | 2,326 | Over 132 |
| 1,024 | Old | 280; 477; 215 | 4.8; 2.9 | 1,024 | 2,700 | 138 |
| 1,024 | Static | 228; 288; 168 | 4.0; 5.5 | 608 | 0 | 20 |
| 1,024 | Static | 311; 279; 239 | 1.4; 11.1 | 586 | 0 | 17 |
| 1,024 | Final | 397; 448; 328 | 0.8; 10.5 | 571 | 0 | 13 |
| 20,000 | Old | 189; 87; stopped early | 17.8 | | | |
| 20,000 | Static | 166; 165; 199 | 12.2; 18.1 | 1,708 | 0 | 48 |
| 20,000 | Final | 170; 163; 77 | 1.0; 6.9 | 1,962 | 0 | 23 |

The last column includes the time in which the waiting requests ended; the new nodes were ready at once after that. The first old run started its threads one by one, and its rate includes that time.
The 77 MB/s cover the first 15 s after 3,200 threads started at once. With the requests that were then waiting, that phase moved about 205 MB/s (calculated).

**A wrong guess: that a fixed limit of 128 downloads for each core is enough.** It kept the throughput and the descriptors, but a small request passes an event loop several times, and each pass
waited for all transfers. The lease took 12 s. A node now admits only 16 transfers of each kind for each core for 2 s after a lookup of a key took 250 ms. That change, together with keeping a lease's connection open, gave the last row.
The gains of the other parts were not measured separately.

A job in one process wrote 4 million rows (20 MB) to a store that had just started, while 960 threads overloaded it. It committed in 50 s, with the right count and sum. The longest renewal of that run took 11.5 s.

## What remains

- When 3,200 threads start at once, one renewal still takes 7 to 10 s. The clients' own JVM stalled then too, so the store's part is unknown.
- The kernel's backlog has no priorities, so a coordinator that must reconnect waits behind other clients.
- Nothing here ran on separate machines, or with a saturated link. The unloaded path was compared only by the phases of 32 threads.

## A question for separate machines

One machine has no saturated link, and its store nodes borrow each other's cores. Do the limits cost throughput on one-core nodes whose links are full? Does a job with coordinators
keep its lease and commit when the store refuses requests? 24 workers against 1,024 open files have about the ratio of 600 workers against 20,000, so the cluster of [the first rehearsal](terabyte-run.md#24-workers) answers both.

Commit `9e3dad31` ran the 39 GB job three times, with the oracle's row count and hash sum each time ([figures](../docs/performance.md#separate-machines)). It took 131 s with the default limit, where the first rehearsal
had taken 175 s with an older plan, and 127 s with 1,024 open files on warm workers. In that run three sampled nodes had refused 12 to 17 reads, 2 to 4 uploads and 22 to 29 listings each, and there was no takeover.
So the limits cost nothing visible, and refusals do no harm. But so few refusals are a mild overload: the run does not show what happens at 600 workers.

With all failures the job took 209 s. It had staged 813 of its batches when a third of the workers, the coordinator and a store node failed, and the rest took about 100 s, against about 50 s without failures.

## Saturated links and disks

The first layer bounded descriptors. With a slow link or disk, goodput still collapsed, because every layer answered latency with more traffic. The bugs are
[slow writes](bugs/slow-writes-multiply-traffic.md), [slow reads between nodes](bugs/slow-peer-reads-time-out.md), [the client's repetitions](bugs/client-repeats-requests-to-busy-store.md),
[concurrent transfers](bugs/concurrent-transfers-starve-each-other.md), [elections on slow disks](bugs/slow-disks-never-elect.md) and [the coordinator's loops](bugs/coordinator-amplifies-load.md).

**A wrong guess: that timeouts by progress suffice for large transfers.** Links stayed full, but 300 uploads starved each other. Only the first option below was built.

| Option | Judgement |
|---|---|
| A window in the node that follows each transfer's speed, for clients that ask for it | Chosen. Only the node sees a burst of many clients |
| Free slots go to the client address with the fewest transfers | Added after [a slow client starved the others](bugs/store-fixes-caused-regressions.md) |
| The same window for all clients | Spark and others hold streams open for minutes, and give up after a few refusals |
| A limit from the rate of completions | One slow client's transfers would exclude everyone else until they end |

### The overload table

`bin/benchmark store-overload-table --directory D --seconds 40`. Each cell is one run, on 8 cores of a machine whose load average was 30 to 120, beside other runs.
The first four columns have 20,000 open files, and predate the last change, which keeps small writes at their leader. The last has that change, and 1,024 open files.

| Row | MB/s at 1 times the load | 2 | 10 | 50 | 10; 50 with 1,024 files |
|---|---|---|---|---|---|
| 60 kB writes, 40 Mbit/s | 4.3 | 4.1 | 4.3 | 3.8 | 4.3; 4.0 |
| 60 kB writes, 200 Mbit/s | 17.5 | 19.6 | 20.9 | 17.6 | 19.0; 18.5 |
| 60 kB writes, syncs of 50 ms | 10.5 | 17.8 | 19.5 | 20.1 | Not run |
| 60 kB writes, syncs of 500 ms | 1.9 | 2.8 | 3.8 | 3.6 | 4.2; 3.6 |
| 4 MiB writes, 100 Mbit/s | 9.7 | 10.2 | 10.3 | 10.4 | 11.2; 10.8 |
| One object of 1 MiB, 100 Mbit/s | 35.0 | 35.6 | 35.7 | 35.0 | 36.0; 35.6 |
| One object of 4 MiB, 100 Mbit/s | 35.7 | 36.2 | 36.7 | 36.9 | Not run |
| One single copy of 4 MiB, 100 Mbit/s | 9.8 | 12.0 | 10.1 | 11.3 | 12.3; 11.7 |

The rows with slow syncs are not yet saturated at their first loads. No run had an election or a failed request, and all nodes were ready within 2 s after the last request.
A node had at most 801 descriptors (474 of 1,024), 176 threads and 1,306 MiB. Two coordinators had no takeover beside four rows at 50 times the load.
On 40 Mbit/s with 400 threads, the last change raised goodput from 56 to 64 of 72 writes/s.

Refused requests have no order, so one can wait as long as the overload lasts. The longest renewal of a lease took 8.6 s with syncs of 500 ms, and 5.4 s otherwise.
In `store-overload`, which lacks CPU time, 320 and 3,200 threads moved 577 and 291 MB/s (371 with 32), and a renewal took 0.9 and 5.7 s.

### Findings of the design review that needed no change

| Finding | Why |
|---|---|
| No limit on connections; all workers rebuild an exchange index | Already fixed, above and in [exchange-index-owner.md](exchange-index-owner.md) |
| One failed batch fails the whole queue | It now takes 6 s without a leader, or 20 s without a commit, and the queue is short |
| A large plan is a hot object | Each worker reads it once. 640 readers of one object of 1 MiB get the full rate of its three links |
| The cache of index shards is too small above 32,768 producers | An exchange is merged above 10,240 (read, not run) |
| Requests inside a cache's lock | The waiting readers need the same object, and add no load (read, not run) |
| Retained fetches have no limit | `StageSchedule.isBlockedOn` bounds their bytes for each worker, and the job's end deletes them (read, not run) |
| The dispatcher sorts all jobs for each worker | A tick with 600 workers and 256 jobs took 4.6 ms of CPU time |
| One call's timeout kills the planning process | The timeout is 30 minutes, and the other calls are repeated. An outage fails a call after 60 s, with a retryable code (read, not run) |
| Each replacement goes to every worker | Not changed, and not measured. Every worker runs consumers of the stage, so the proposed filter saves nothing for one large job |
