# Sharing slots between jobs, and scheduling a graph of stages

## Problem

The dispatcher gave each job an equal share of *prefetch capacity*, and never took a slot back.

- An endless cross join held every slot, and a second job staged nothing.
- A job of small batches beside one of large batches took 12 times its time alone. Half of the
  capacity at depth 2 is one batch for each slot, so the large job could occupy all of them.
- At a barrier, the worker that reported last was filled first: a stage of 8 batches ran on one worker.
- A job's lifecycle was eight flags in two classes, on the system clock, so none of this could be simulated.

## Options

| Option | Verdict |
|---|---|
| Fair queuing on each worker, by attained slot time | Not built. It shares one worker well, but with workers of one slot every small batch still waits behind a large one. It also gives slots away at each barrier of a short job. |
| Whole workers for each job | Not built. It does nothing for a cluster of one worker. |
| Limit each job's pending deliveries on the coordinator | Built. |

A job's slot time follows from Little's law. With compute time `c`, fetch latency `l` and queueing time `w`,
`p` pending deliveries occupy `p * c / (c + l + w)` slots. `SlotAllocator` computes max-min fair shares, sets `w` to the
shortest compute time of any job, and solves for `p`. Equal jobs keep their usual prefetch; large batches
beside small ones get almost none. Beyond its share, a job prefetches only behind its own batches. Below its
share, its assignments go to the front of a worker's queue. A job keeps its share for 250 ms after its
demand falls, which covers a barrier.

Preemption handles what waiting cannot. It takes the newest attempts, and only ones that have run for 10 s,
because shorter ones free their slots anyway. With more jobs than slots, two jobs of long batches would
preempt each other for ever. Protecting the *victim* for longer each time would let an endless job block
every later one, so the *evicted job's own wait* quadruples instead. A new job always waits 10 s.

## Small batches beside large ones

`bin/benchmark sharing --runs 3` on 8 cores: 1,000 small batches, beside a job whose batches do 100 times the work.
The figure of 12 times above is from another workload; the old dispatcher was not run on this one.

| Version | Workers and slots | Alone, s | Shared, s | Ratio |
|---|---|---|---|---|
| Pending limits | 1 of 8 | 4.2 (4.0 to 4.4) | 11.7 (11.5 to 11.8) | 2.8 |
| Also cancel the prefetches that exceed a job's new limit | 1 of 8 | 4.2 (3.8 to 4.5) | 9.2 (9.2 to 9.7) | 2.2 |
| The same | 4 of 2 | 4.7 (4.6 to 4.9) | 9.7 (9.7 to 9.9) | 2.0 |

I had expected the limits alone to suffice. But the large job had already prefetched a whole round, which ran first.

## What the simulation found

`ClusterSimulationTest` runs the production coordinator (lease, job state machine, scheduler, committer, cleanup)
in simulated time. The workers are models that speak the protocol; the real ones need threads and DuckDB. Each seed has
three random stage graphs beside an endless job, with crashes at any request, pauses, hangs, lost connections, store
failures and lost exchange data.

| Finding | Seeds | Fix |
|---|---|---|
| The coordinator presumed which delivery held a slot. When an urgent assignment arrived just after an endless batch had taken the slot, the job seemed to have its share and waited for ever. | 3 of 200 | Workers report their slot holders. |
| A batch waited behind an endless one while the only idle workers were marked slow. No job was above its share, so nothing was preempted. | 2 of 200 | After 8 s a batch moves to a slow worker too, and a job without any slot may always preempt. |
| A suspect worker took one batch at a time, so an endless batch kept every other job from it. | 1 of 1,200 | One batch of each job. |
| A job's only batch waited on a suspect worker, where it could not preempt, and the job avoided the other workers. | 1 of 1,200 | A job may preempt wherever it waits. |
| A healthy job was suspended after three quick failovers, because the end of its recovery reached the lease only with the next renewal. | 15 of 500 | The lease is written when the recovery ends. |

The final code passed 1,500 seeds. The simulation missed one stall, because its workers have no upload phase: a job whose last
attempt hung in its upload had a share of zero, and so got no duplicate. `ClusterTest` found that.

My wrong guess was that presuming the order of starts is harmless, because errors correct themselves
at the next report. An endless batch never reports.

## More jobs than slots

`bin/benchmark many-jobs` runs 1,000 jobs from 200 clients on 6 slots: 80% of one batch, 15% aggregates of many short batches, and 5% scans of 16 long ones.
A share of 0.03 slots cannot be set through pending deliveries, so every job had one, and workers ran them in the order of arrival. That is a turn for each
batch: the aggregates finished after the scans, and each worker held the fetched inputs of 100 jobs.

Now at most two batches for each slot wait on a worker for such jobs, and the next turn goes to the job with the most credit: its share of the elapsed time,
minus what it used. Start-time fair queuing was written first and dropped before a run. Its virtual time does not advance while new jobs of one batch keep
arriving, so an older job would starve.

| One run each, on a machine with a load of 33 and of 56 | Slots busy | Small jobs, p50 and p99 | Aggregates | Scans |
|---|---|---|---|---|
| A turn for each batch | 93% | 7.9 and 21.5 s | 156 and 192 s | 98 and 116 s |
| By credit | 90% | 8.8 and 13.9 s | 109 and 138 s | 194 and 217 s |

Most of a small job's time was planning, in 32 threads that competed with the workers for the cores. The coordinator used 0.3 CPU seconds for each job; the scheduler was not among its hot methods.
