# Rounds of short stages

## Problem

A scan of up to about 1.9 GB had one batch for each of 8 slots. All slots waited for the first fetch, a quarter of TPC-H 6's stage. One replay added a whole
round: TPC-H 1's scan took 804 ms for 385 ms of computing in each slot. The consumers of most exchanges had one or two rounds, with the same effects.

Figures are the median seconds (range) of three runs on a virtual machine with 8 cores and one worker. Its speed varied by half within minutes, so the
variants alternated run by run. TPC-H has scale factor 10, and the nightly suite 2 GB of events.

## Scans that feed an exchange

The round count is the square root of a slot's bytes over a batch's fixed work, and at most four. Compared with one round:

| Query | One round | Up to four |
|---|---|---|
| TPC-H 1 | 0.93 (0.92 to 1.00) | 0.84 (0.77 to 0.86) |
| TPC-H 6 | 0.45 (0.42 to 0.46) | 0.40 (0.40 to 0.46) |
| TPC-H 15 | 0.48 (0.46 to 0.48) | 0.42 (0.41 to 0.44) |
| TPC-H 8 | 0.80 (0.77 to 0.84) | 0.96 (0.90 to 1.00) |
| TPC-H 9 | 1.51 (1.47 to 1.53) | 1.81 (1.73 to 1.94) |
| All 22, geometric mean | 0.656 | 0.659 |

The losses came from broadcasts. I had assumed 30 ns for each broadcast row, and a further batch cost over 200. The estimates of filtered build sides were also too high
to predict a broadcast at all. So a row now counts eight times as much, any filtered build side counts, and the root is rounded down.
Nightly scans of the events did not change, since their files already gave 37 batches.

## Consumers of an exchange

| Change | Query | Before | After |
|---|---|---|---|
| Further rounds from 12 MB for each batch, in place of 48 | `monthly_statements`, `carrier_on_time_rate`, `undelivered_shipments` | 1.22, geometric mean | 1.16, which is noise: their stages kept 8 batches |
| The last round cut in four | `events_with_shipments` | 8.57 (7.55 to 8.95) | 7.58 (5.82 to 8.00) |
| | `shipment_milestones` | 3.81 (3.79 to 4.64) | 3.70 (3.59 to 4.01) |
| | `aggregate_unordered` | 5.57 (5.44 to 6.25) | 5.49 (5.30 to 5.93) |

The first change only lets exchanges from 200 MB use the second. More equal rounds alone do not reduce the expected cost of replays: each is shorter, but more likely.
The price of the cut is 40 output files in place of 16. Stages of four or more rounds keep full files.

## A probe side beside its build side

A probe stage waited for its build side's size even if that was a whole input far above any broadcast. In TPC-H 10 at scale factor 4, one batch
scanned `customer` for 616 of 1,500 ms while the other slots were idle. The planner now rules the broadcast out if half of an unfiltered input's
estimate exceeds the limits. A filtered build side is still measured, because a rare value can make it a thousand times smaller than estimated.

On an overloaded machine, three alternating runs of TPC-H 10 took 4.9 s (4.9 to 5.1) before and 3.7 s (2.9 to 4.6) after. Part of that gain is an
exchange that the aggregate no longer needs, because no broadcast can change the join's partitioning. TPC-H 14 kept its plan and its time.

## Finer and coarser batches on many slots

On 24 cores, 37 files of two row groups are two rounds of whole files or four of row groups, and the simulation rates both about equally. I added the first fetch to it,
which favours row groups. On 8 cores with 13 such files, seven queries then took 0.608 s against 0.552 s, and 12% more CPU (five alternating runs on a loaded machine). A further batch cost
11 to 40 ms of CPU, mostly where it repeats the groups of a partial aggregate. The term was removed. A larger fixed cost for each batch, with replays in the simulation, chose the same batches
for four of five queries on 37 files.

Three changes stay. They were checked by their batch counts and not timed:

| Change | Batches before | After |
|---|---|---|
| A short last row group is never a batch of its own. `quality_summary` had one for each file | 111 | 74 |
| Smaller batches than usual are not chosen beyond 8,192. For 5,100 files on 600 slots, halves would double the exchange's index and halve its partitions | 10,200 | 5,100 |
| A consumer of four to eight rounds that writes no data files halves its last round | Four rounds | Three, and two of half the size |

A simulation of 64 workers of uneven speed, with the fetch and compute times of the large run's stages, gave that cut 2 to 4%, and a smaller first round nothing more.
Moving a prefetched batch to an idle worker, which the scheduler does already, gave 3 to 9%. Moving it only if its wait exceeds a new fetch changed the time by under 2%, so that was not built.
