# The query suites against their targets

[Benchmark suites](../docs/benchmark-suites.md#results) has the method and each query's times, for commit `bb71aa05` on 8 cores.
A pair is the geometric mean and the worst speedup over Comet.

| Case | Target | Aim | Measured | Status |
|---|---|---|---|---|
| TPC-H, one worker | 2x; 1x | 3x; 1.5x | 2.16x; 1.27x | Target met, aim missed |
| TPC-H, four workers | 1.7x; 0.9x | 2.5x; 1.2x | 1.97x; 1.22x | Target met beside another benchmark, aim missed |
| Nightly, one worker | 2x; 1x | 3x; 1.5x | 2.49x; 1.04x | Not established: 11 of 13 queries, scale 0.4, one run |
| Nightly, four workers | 2x; 1x | 2.5x; 1.2x | 2.30x; 1.00x | Not established: 9 of 13 queries, scale 0.4, one run |
| The `output` suite | 2x each, output no larger | 3x | | Not measured |

## The reference job is slower than in the previous release

`bin/benchmark reference` ran alone on the machine, alternating the commits. Each cell is one invocation's median and range of three runs.

| Commit | First, s | Second, s | Third, s | CPU s | Output MB |
|---|---|---|---|---|---|
| `e666e59` | 4.07 (4.05 to 4.44) | 5.11 (4.34 to 8.92) | 4.06 (3.99 to 4.11) | 31 to 37 | 1,068 |
| `bb71aa05` | 5.93 (5.74 to 6.52) | 6.39 (6.19 to 6.80) | 5.78 (5.64 to 9.88) | 43 to 48 | 1,138 |

The median rose by 46%. Each commit used its own default encodings. The difference was not profiled.

## What failed

The nightly suite ran at scale 0.4, and two benchmarks ran at once, to fit half an hour. Comet's process then failed twice in each of
`upsert_with_union` and `events_with_shipments`. Its logs were not kept. The two clusters shared 74 GB of free disk and 125 GB of memory,
so exhaustion of either is possible. Repeat the suite at scale 1, alone on the machine.
