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
