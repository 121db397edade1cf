# Coordinator failover

## Problem

A standby must take over within 5 s from the store alone, with no synchronized clock and no
listing, and must not run a staged batch again. Networks delay packets by seconds, and the store
itself stalls while it elects a leader.

## The lease

| Option | Verdict |
|---|---|
| An expiry time in the record | Needs synchronized clocks. |
| The standby's own timer since the record last changed | A store outage stops renewals too, so every outage would end in a needless takeover. |
| A count of consecutive successful reads that show no change | Chosen. Ten reads, 250 ms apart; a read that blocks for 5 s counts once. |

With a fixed timeout, a network whose round trip exceeds it would move the lease back and forth, and
each move reloads every job. The holder therefore writes the timeout into the record: 2.5 s plus six
times its median write latency. It is the median, so that one slow write during a store election
does not delay the takeover after a crash that follows it.

The holder never demotes itself on a timer. It stops when it reads another holder. Until then two
coordinators are active, which the commit protocol tolerates.

## The registry

One object for each job would need a listing to be found. The registry is instead part of the lease
record. That also fences it: a deposed coordinator's `If-Match` fails. A new job's first batches
start before the record is written, but its client sees PLANNING until then, and resubmits to a
successor that does not know the job.

## Finding what is staged

Reading every missing batch's record would cost 250,000 reads early in a job. The successor reads
the range records and the ranges that were started. That can miss a record, so every assignment up
to 4,096 beyond the predecessor's last saved position tells the worker to look for the record
first, and each record found moves that bound. Redeliveries do the same, which covers a worker that
died between staging and reporting.

Workers are connected to the standbys in advance and follow the highest epoch. A takeover thus needs
no timeout on the workers and no 600 new connections, and the successor adopts running attempts from
each worker's first message.

## Mistakes

- The scheduler announced its epoch before the connection was routed to it. A worker registers once
  for each epoch, so a registration in that gap would have left it idle for the whole term. Found by
  reading the code; the announcement now comes last.
- Asking for the progress of a job that had no state was an error. A client whose coordinator died
  while planning would have failed, and not resubmitted. A test found it.

## Measurements

`bin/benchmark fault-overhead --batches 120 --faults none,killed_coordinator`, three alternating
runs on a loaded machine: the job took 3.82 s (3.59 to 4.32) without the kill and 7.36 s (6.10 to
8.12) with it. The takeovers took 2.90, 2.74 and 2.71 s, and the jobs replayed
0, 0 and 0 batches.

## What the workers tell a standby

A holder that reached the store but no worker renewed its lease for ever. Workers now answer each standby's
heartbeat, which proves both directions, and say which epoch they follow.

| Option | Verdict |
|---|---|
| The holder releases the lease when it has no worker | A cluster without workers would pass the lease around. |
| A standby takes over when its workers report no active coordinator | With workers on both sides of a partition, each side would take it back. |
| The record holds the holder's worker count, and a standby needs more than twice as many | Chosen. It also covers a holder that keeps 1 of 600 workers. |

The same messages show that the holder's process has died, because its sockets close. If most workers
say so, three unchanged reads suffice. A power loss closes no socket, and still takes ten. A
shorter timeout for all cases was rejected: one dead store node stalls a renewal for 1.5 s.

A standby also loads the first job that it sees and rehearses its commit, so that a takeover does not
load Iceberg and Avro. That was not timed alone. The bounds in fast-commit.md leave a successor a few
open ranges to read, where there could be 57.

`bin/benchmark fault-overhead --workers 10 --batches 400` on 12 cores of a loaded machine: the takeovers
took 1.16 and 0.99 s, and 2.32 s when a store node died at the same time.

In one partition on an overloaded machine, the standby took over after 9 s, which was not explained, and
clients then needed 9 s more. Their timeout for the unreachable coordinator had grown by half in each round.
It now grows by a tenth while a standby answers. That change was not measured.

## Three failures at once

`bin/benchmark fault-overhead --workers 10 --batches 10000 --warm-ups 0 --runs 1` at `a7517cf`, on 32 quiet
cores, alternating `--faults none` and `--faults combined`. At a third of the job, one worker, the active
coordinator and one of three store nodes get SIGKILL, and only the worker is replaced.

| | Wall time, s | Takeover, s |
|---|---|---|
| No failure | 160.1; 158.3; 173.8 | |
| Combined | 157.9; 156.0; 163.3 | 0.71; 0.82; 0.93 |

The cost is below the variation between runs. The job was sized for three minutes on a slower machine, and
came out shorter. An 11.5 s job took 13.3 s with the same failures in one run; those 1.8 s would be 1% of three
minutes (extrapolated). The job is bound by the workers' CPU, so the lost store capacity costs nothing here.

## The combined failure in a job of three minutes

`bin/benchmark fault-overhead --faults FAULT --workers 10 --batches 11600 --warm-ups 0 --runs 1`, commit `deca305`. The two jobs of
a pair ran at the same time, on 16 cores each of an otherwise idle machine, and swapped their cores from pair to pair.

| `none`, s | `combined`, s | Added | Takeover, s |
|---|---|---|---|
| 201.8 | 210.1 | 4.1% | 0.95 |
| 182.7 | 185.5 | 1.6% | 1.01 |
| 182.9 | 186.5 | 1.9% | 1.19 |

## Partial partitions, the cleanup backlog, and jobs that stop coordinators

A run on 14 machines showed three stalls that the lease alone does not cover.

| Stall | Options | Choice |
|---|---|---|
| A holder that lost the store kept its clients for 90 s, although the standby took over in 3.4 s. | End the term after the timeout; or keep it and refuse clients. | Refuse clients. Ending the term would make every store outage cost a full recovery. With the holder's only store node killed, the next `run` took 3 s, including its JVM. |
| A client reached only the standby. | A redirect does not help a client that cannot reach the target. A takeover alone lets any misconfigured client move the lease. | Forward; take over only after forwarding has failed for 3 s, at most once a minute. |
| 2,688 ended jobs were in the lease, and the successor counted them as running. | More cleaner threads only move the limit: four threads that each slept through 5 s of listing staleness cleaned 0.8 jobs a second. | The staleness passes on a timer. The lease lists at most 256 ended jobs, apart from the running ones. At 3 jobs a second the simulated backlog is below 35. |

A successor read up to 1,024 fragment records at once. With 50 columns in 365 partitions, 150 of them exhausted
its heap. Estimating sizes from earlier records fails when later batches are wider, so each record's size is now read by
HEAD, and at most 16 MiB are in memory. That costs one more request for each record outside a finished range.
The same job now recovers in a heap of 512 MB.

The lease counts each job's unfinished recoveries, and the fourth coordinator suspends the job. Jobs that were
loading when a coordinator stopped load one at a time, so that only the cause reaches the limit. A stop while batches
run is not counted: repeated machine failures would then suspend healthy jobs.

## Slow writes

One renewal that the store delayed by 4 s moved the lease, because the holder had one request in flight and the standby's reads stayed fast.

| Option | Verdict |
|---|---|
| A longer timeout | Delays the takeover after every pause. |
| Defer a takeover while most workers hear the holder | They also hear a holder that is cut off from the store, which must be replaced within seconds. |
| Hedge the renewal | Chosen for a single slow request. The copies have the same content and condition, and no ETag repeats, so at most one is applied. The others look like a lost response, which the holder already resolves by a read. A successful renewal still proves that the lease was held after the call began. |
| The standby writes too | Chosen for a store that delays all writes. From the fourth unchanged read on, each read is followed by a write to the same key whose condition fails. Six of them precede a takeover, so the holder's four copies have six write latencies in which one must arrive. |
