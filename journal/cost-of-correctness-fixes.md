# The cost in speed of the fixes in 0.3.0

The fixes turn off 18 more of DuckDB's optimizers in batches, among them `statistics_propagation`, bind each query once or twice more, check
each plan's tiling, and add requests to planning and the commit. They were timed together, not one by one.

`bin/benchmark suite --scale 0.25 --stores 1 --engines stagewrite --queries nightly,invoice_lines,layout --runs 1 --warm-ups 1` ran three times
for each commit, alternately, on 8 of an otherwise idle virtual machine's 32 AMD EPYC cores. Every result was checked. Seconds, in the order of the runs:

| Queries | `c601b19` | `8f01109b` | Ratio of medians |
|---|---|---|---|
| `invoice_lines` | 1.85, 1.48, 1.52 | 1.89, 1.60, 1.72 | 1.13 |
| 13 nightly queries, geometric mean | 1.66, 1.53, 1.66 | 1.85, 1.53, 1.55 | 0.93 |
| 4 layouts, geometric mean | 3.13, 3.40, 3.41 | 4.15, 3.61, 3.45 | 1.06 |

The host delayed the first run of `8f01109b` by 89 CPU seconds, and the others by 0.5 to 14. The nightly difference is within the variation.
`invoice_lines` and the layouts were slower in all three pairs. `8f01109b` precedes the fixes to the bundled store.

The same measurement of `3a4d3b18`, which has those fixes, the bounded thread pools and the exchange's cache. The host delayed no run by over 1.5 CPU seconds:

| Queries | `c601b19` | `3a4d3b18` | Ratio of medians |
|---|---|---|---|
| `invoice_lines` | 1.78, 1.92, 1.53 | 2.06, 1.94, 2.05 | 1.15 |
| 13 nightly queries, geometric mean | 1.58, 1.49, 1.47 | 1.75, 1.59, 1.76 | 1.18 |
| 4 layouts, geometric mean | 3.77, 3.66, 3.76 | 3.90, 3.37, 4.03 | 1.04 |

The first two were slower in all three pairs; the layouts are within the variation. The store had one node, so replication is not measured.

The same measurement of `e7354b73`, which also slices chunks by their measured size and has the guards of correlated order:

| Queries | `c601b19` | `e7354b73` | Ratio of medians |
|---|---|---|---|
| `invoice_lines` | 1.44, 1.45, 1.45 | 1.92, 1.93, 1.98 | 1.33 |
| 13 nightly queries, geometric mean | 1.57, 1.52, 1.40 | 1.72, 1.58, 1.50 | 1.04 |
| 4 layouts, geometric mean | 3.72, 3.21, 3.30 | 3.51, 3.57, 3.50 | 1.06 |

`invoice_lines` took about as long as at `3a4d3b18`; its ratio rose because `c601b19` was faster on this machine. The half second was not traced to a fix.

The same measurement of `2344a8e5`, in which DuckDB's operators cache no rows:

| Queries | `c601b19` | `2344a8e5` | Ratio of medians |
|---|---|---|---|
| `invoice_lines` | 1.63, 1.56, 1.69 | 2.01, 1.96, 1.91 | 1.20 |
| 13 nightly queries, geometric mean | 1.54, 1.61, 1.47 | 1.61, 1.55, 1.57 | 1.02 |
| 4 layouts, geometric mean | 3.47, 3.45, 3.83 | 3.56, 3.59, 3.60 | 1.03 |

The times are about those of `e7354b73`; the first ratio fell because `c601b19` was slower. The other two are within the variation.

## Adoption, read confirmations and the later query fixes

bd190309 and e2dc15a1 ran alternately, three times each, on an otherwise idle machine of 32 AMD EPYC cores. During the first run of bd190309 its virtual CPUs waited 25 s for their host, and otherwise under 4 s.

```sh
bin/benchmark suite --scale 0.2 --stores 1 --cores 24 --engines stagewrite --queries nightly,q21,q4 --runs 3
bin/benchmark store --runs 1 --seconds 3 --jit-seconds 20
```

| Measure | bd190309 | e2dc15a1 |
|---|---|---|
| Nightly suite, geometric mean in seconds | 0.758, 0.725, 0.684 | 0.678, 0.701, 0.694 |
| `temperature_alerts` | 0.91, 0.83, 0.78 | 0.63, 0.78, 0.74 |
| `upsert_with_union` | 2.34, 2.31, 2.22 | 2.38, 2.43, 2.33 |
| TPC-H 21 | 0.97, 1.01, 1.00 | 1.03, 1.05, 0.95 |
| Store, 1 KB: thousand PUTs a second | 18.1, 17.1, 18.2 | 18.6, 16.6, 18.0 |
| Store, 1 KB: thousand GETs a second | 52.1, 48.7, 51.9 | 56.3, 49.2, 57.8 |
| Store, 36 MB: MB/s written | 795, 866, 882 | 848, 898, 886 |
| Store, 36 MB: MB/s read | 3,024, 3,342, 3,674 | 3,042, 3,356, 3,317 |

The mean is within the old range. `temperature_alerts` is faster in each pair, since [the guard of JSON numbers is cheaper](json-number-guard-cost.md). `upsert_with_union` is 2 to 5% slower in each pair, for no known reason.
The store had 192 concurrent requests; one client alone was not timed.

## Release 0.5.0 against 0.4.0

883dc210 and each commit below ran alternately, three times each, on a machine of 32 AMD EPYC cores that ran nothing else. [Performance](../docs/performance.md) has the commands, and the suites.

| Measure | Commit | 883dc210 | That commit |
|---|---|---|---|
| Commit of 250,000 files, ms | 68acf40c | 82, 88, 87 | 93, 86, 97 |
| Recovery of a half-finished job, s | 68acf40c | 0.82, 0.76, 0.94 | 0.92, 0.98, 0.72 |
| A job of one stage, ms | 68acf40c | 99, 96, 108 | 100, 104, 104 |
| `many-jobs`: all jobs, s | 68acf40c | 124, 117, 111 | 123, 125, 119 |
| Its small jobs, median s | 68acf40c | 2.6, 2.3, 2.8 | 1.6, 1.7, 1.5 |
| Its medium jobs, median s | 68acf40c | 37, 36, 29 | 43, 43, 43 |
| Its coordinator, CPU s | 68acf40c | 233, 225, 227 | 256, 260, 263 |
| Dashboards, p99 ms | 68acf40c | 54, 17, 11 | 39, 11, 18 |
| Upsert of every file, s | 753cc33e | 5.29, 5.02, 4.34 | 6.17, 5.42, 4.74 |
| `MERGE` of every file, s | 753cc33e | 5.14, 5.28, 4.23 | 5.93, 4.45, 5.53 |
| Upsert of 4 files, s | 753cc33e | 1.38, 1.28, 1.19 | 1.38, 1.60, 1.48 |
| Compaction, s | 753cc33e | 2.25, 2.16, 1.83 | 2.09, 2.41, 2.37 |
| Sparse upsert, s | 753cc33e | 3.91, 3.86, 3.48 | 3.44, 3.60, 3.44 |

In the runs of 68acf40c and their baselines, the virtual CPUs waited 120 to 331 s for their host. Medium jobs are slower in every pair, and small ones faster; the cause was not traced.
The upsert of every file is 8 to 17% slower in every pair, but the comparison is uneven: only 753cc33e had Comet's process beside it. The sparse upsert had none on either side.
