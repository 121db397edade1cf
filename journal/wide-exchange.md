# Exchanges with thousands of producers and consumers

## A collapse on 60 workers

A deduplication with 1,300 producers and 751 consumers ran on 60 workers of 1 core. After five minutes it had staged 143 consumers, with 3,158 extra
attempts, and was aborted. No node had failed.

Every consumer read its producers in index order, so thousands of requests reached the same few workers. Those answered after more than 5 s and counted
as lost. Their producers ran again, and every consumer batch read each location hint and its record from the store. That load caused more false losses.
The same counts in one process had not shown it.

| Change | Reason |
|---|---|
| A consumer starts at a random producer | Spreads the requests |
| Requests in flight are bounded for a process and for each peer | A slow worker otherwise collects every reader's threads |
| The timeout doubles after a late answer | A fixed 5 s cannot tell overload from loss |
| A loss is remembered until a probe is answered | It was forgotten after 10 s, so each object of a dead worker cost another timeout |
| A process reads each hint once | Two store requests for each lost object and batch |

With all but the fourth, the job took 104 s and recomputed nothing. The changes were not measured separately.

## 600 workers

One of 600 machines was lost before the measured run. A first run, of 4,800 by 4,800, was aborted after that exchange, to add the fourth change.
[The record of 0.2.0](earlier-figures.md#600-workers) has the second run.

| Second | Event |
|---|---|
| 11 | The standby took the lease while the store was overloaded, although the active coordinator was alive |
| 68 | 59 workers lost power and restarted empty; a store node was destroyed; the standby was killed, and later restarted |
| about 165 | The first consumer was staged |
| 220 | The active coordinator lost power; the job ran again within about 5 s |
| before 375 | Another worker machine failed, unplanned |
| 917 | Committed |

Its exchanges were 6,872 by 6,188, 6,188 by 6,483 and 6,483 by 127, of about 17 GB each. Fetching 80 million ranges of under 1 KB took 97 to 100% of the two wide stages.
While the input was written, an overloaded store node logged bodies that it could not yet repair. Every file was read afterwards.

## 600 workers with 152 GB of input

This run followed [exchange-requests](exchange-requests.md) and [exchange-recovery](exchange-recovery.md), with `--batch-size 30MB`. The input and the output
take about two thirds of the 62 store nodes' disks; the workers' disks stay nearly empty.

| Second | Event |
|---|---|
| 47 | After the first scan, the standby again took the lease from a live coordinator, whose store requests had timed out |
| about 110 | The key exchange, 9 GB from 9,600 producers, was read in 41 s |
| about 180 | The second scan had written 187 GB in 68 s |
| 247 to 251 | The script killed 60 workers, a store node and the active coordinator, as the 6,277 join batches ended. All restarted empty |
| 255 | The job ran again |
| 410 | 760 of the last stage's 768 batches were staged |

The machines' time allowance ended before the next reading, so neither the commit nor the checksum was seen. The failures came late because their trigger had a wrong
path. The expected result is 921,600,000 rows.

## Open

- The current exchange code has no checked result on more than 64 workers, and none with failures on more than 16.
- Fetching took 73 to 87% of the batches' time in the three wide stages.
- An overloaded store causes needless failovers, after which the profile lacks the earlier stages.
- No run on 600 workers was completed without faults, so their cost there is unknown.

## The nightly suite on 16 workers

Three queries finished. During the fourth, `deduplicate_events`, a store machine was lost and links failed, so its 71 s against Comet's 312 s is no
valid comparison. The series was stopped there.
