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
