# Which attempts to duplicate

## Problem

On separate machines, extra attempts were 16 to 41% of the batches where 4% were injected, and a successor coordinator
added 11,000 (large-run.md). The rule was: once a slot is idle, duplicate every attempt that has run 1.5 times the median.
The causes were found by reading, and the first two were reproduced in a simulation:

- A job ends with batches of a quarter of the size. Once they set the median, every large batch is overdue. Map batches
  set the median for reducers in the same way.
- On a saturated store, or on machines that differ by 2x, 1.5 times the median is an ordinary duration.
- Slots are also idle while dispatch pauses for the committer. Speculation ignored that pause, and so added load whenever
  the store was behind. This probably explains the 11,000; that run did not count causes, which `JobProgress` now does.

## Rule

Durations are kept per byte and per stage. An attempt is overdue beyond both twice the median and the third quartile plus
three interquartile ranges, plus the median fetch and its worker's known slowness. Such duplicates use at most a tenth of the
slots; one that is overdue itself no longer counts, so hung duplicates cannot block the others. On a slow worker, an attempt is
duplicated as soon as a restart would finish first.

## Simulation

`SimulatedWorkers` drives the real scheduler. Each of 64 workers has four batches of 160 MB and then four of 40 MB. The figures
are simulated seconds and the share of duplicated batches, as means of ten seeds.

| Case | Old rule | New threshold, idle slots only | Also before slots are idle (chosen) |
|---|---|---|---|
| No fault | 10.32 s, 0% | 10.32 s, 0% | 10.32 s, 0% |
| Saturated store | 27.25 s, 7.7% | 26.38 s, 0% | 26.39 s, 0% |
| Half of the workers 2x slower | 13.83 s, 6.3% | 13.83 s, 0% | 13.84 s, 1.2% |
| Both | 28.53 s, 7.0% | 28.38 s, 0% | 28.38 s, 0% |
| Transfer times with a heavy tail | 13.16 s, 3.3% | 13.60 s, 1.7% | 13.13 s, 2.6% |
| One worker 10x slower | 12.54 s, 0.8% | 12.53 s, 0.2% | 11.02 s, 0.2% |

The simulation reproduces less waste than the machines showed. It also found a defect that was not suspected: waiting for an
idle slot starts the duplicate of a large batch after all the small ones. Speculation now starts when four batches for each slot
are unassigned, and moves a batch that waits behind the straggler.

## Real processes

`bin/benchmark fault-overhead --faults none,slow_worker --batches 120`, eight workers on 32 quiet cores. The medians of three
alternating invocations; the commits also differ in much else:

| | No fault, s | One slow worker, s | Added |
|---|---|---|---|
| `b5cd36b` | 3.52; 3.65; 3.52 | 3.83; 4.03; 3.84 | 0.31 to 0.37 s, 9 to 10% |
| `a3603b8` | 2.76; 3.00; 2.93 | 3.13; 3.31; 3.24 | 0.31 to 0.37 s, 11 to 14% |

The added time is unchanged, and is a larger share of a shorter job. The lost capacity alone is 12.7% of the computing time, so 10%
needs ten workers and 3% about 30. The 3.5 to 5.3% reported earlier did not reproduce with the old code. With 240 batches on 12 cores
of a loaded machine, the medians of five runs were 5.97 and 6.63 s. With ten workers there, two runs showed no cost (11.6 and 11.4 s
against 11.3 and 10.5 s), probably because the other processes used the free core.

### Longer jobs

A job of 3 s is mostly fixed costs and variation. `bin/benchmark fault-overhead --faults none,slow_worker` now defaults to 16 workers
and 25 s:

| Workers, batches | Machine | No fault, s | One slow worker, s | Added to the median | Lost capacity | Batches of that worker |
|---|---|---|---|---|---|---|
| 8, 900 | `e1b16a3`, 10 loaded cores | 24.09; 22.54; 23.14; 22.58 | 24.51; 24.90; 23.82; 24.77 | 7.8% | 12.7% | 10 instead of 110 |
| 16, 2,400 | `75d9439`, 32 quiet cores | 26.48; 25.21; 25.46 | 26.79; 26.06; 25.79 | 2.4% | 6.0% | 11 instead of 151 |
| 28, 3,500 | The same | 26.19; 23.93; 24.35 | 24.92; 24.89; 23.53 | 2.2%, below the variation | 3.3% | 9 instead of 133 |

Every result is below the lost capacity, with two or three duplicates for a job, so the rule stays. On one machine the other workers
probably gain the stopped one's share of sibling threads and memory bandwidth. On separate machines, expect the lost capacity.

A first series always ran the fault second in a round, and showed no cost at all with 16 and 28 workers, because the JVMs were still getting
faster. The order is now reversed in every round.
