# The query suites against their targets

[The record of 0.2.0](earlier-figures.md#results-of-the-suites) has the method and each query's times, for commit `32101ef0` on 8 cores.
A pair is the geometric mean and the worst speedup over the faster of Comet and Trino.

| Case | Target | Aim | Measured | Status |
|---|---|---|---|---|
| Nightly, one worker | 2x; 1x | 3x; 1.5x | 2.29x; 1.20x | Target met, aim missed |
| Nightly, four workers | 2x; 1x | 2.5x; 1.2x | 2.26x; 1.20x | Target met, aim missed |
| TPC-H, one worker | 2x; 1x | 3x; 1.5x | 1.70x; 1.07x | Mean missed, worst query met |
| TPC-H, four workers | 1.7x; 0.9x | 2.5x; 1.2x | 1.55x; 0.92x | Mean missed, worst query met |

Both worst TPC-H ratios are within the runs' variation of their targets. The nightly means depend on the two deduplications: without
them they are 2.01x and 1.98x.

## Earlier figures were too high

| Figure | Published | Now | Cause |
|---|---|---|---|
| TPC-H, one worker and four | 2.16x, 1.97x at `bb71aa05` | 1.70x, 1.55x | Trino is the faster peer in 14 queries, and Comet lacked [several settings](peer-tuning.md#the-suites). The coordinator also ran outside the 8 cores |
| `temperature_alerts` | 11.2x at scale 0.4 | 2.38x | Comet's native JSON function is off by default |
| `latest_container_events` | 3.2x in 0.1.0 | 1.76x | With Spark's window operator and fewer partitions, Comet takes 24.1 s instead of 38.7. Stagewrite takes 13.7 s; 0.1.0 took 12.3 on another day |

## The reference job is slower than in the previous release

`bin/benchmark reference` ran alone on the machine, alternating the commits. Each cell is one invocation's median and range of three runs.

| Series | Commit | First, s | Second, s | Third, s | Output MB |
|---|---|---|---|---|---|
| A | `e666e59` | 4.07 (4.05 to 4.44) | 5.11 (4.34 to 8.92) | 4.06 (3.99 to 4.11) | 1,068 |
| | `bb71aa05` | 5.93 (5.74 to 6.52) | 6.39 (6.19 to 6.80) | 5.78 (5.64 to 9.88) | 1,138 |
| B | `e666e59` | 7.76 (6.41 to 8.31) | 4.60 (3.32 to 5.02) | 4.96 (4.10 to 5.81) | 1,068 |
| | `32101ef0` | 4.37 (4.21 to 5.59) | 4.57 (4.23 to 4.99) | 7.76 (6.21 to 9.78) | 1,099 |
| C | `e666e59` | 5.20 (5.04 to 5.45) | 5.30 (4.84 to 5.56) | 4.35 (4.31 to 4.64) | 1,068 |
| | `32101ef0` | 6.14 (5.61 to 6.25) | 5.87 (5.64 to 6.19) | 5.39 (4.86 to 5.83) | 1,099 |

Series A showed a loss of 46%, which [plain-pages.md](plain-pages.md) explains. B's host took up to 5 cores for other tenants, so C repeated it on
another machine. There the median of nine runs is 16% above the release's.
