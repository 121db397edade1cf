# The scorecard of release 0.1.0

## Method

`bin/benchmark NAME` builds and runs a benchmark, and `--help` lists its options. Every job's result is checked. Unless
stated otherwise, a figure is from commit `786c86c`, and is the median of three runs after a warm-up, with the range in
parentheses. Compared systems alternate.

The hardware is a virtual machine with 32 AMD EPYC vCPUs ("cores"), 125 GiB of memory, one virtual disk and OpenJDK 17.0.15.
It ran only benchmarks, but its host had other tenants. Nothing was measured on AWS S3.

| Label | Meaning |
|---|---|
| Concurrent | Other benchmarks ran at the same time, on disjoint cores |
| Loaded | Measured at an earlier commit, on a machine of the same type that also ran builds and tests |
| Simulated store | An in-memory store that adds 20 ms to each request |
| Extrapolated | Calculated from other figures, not measured |

## Reference workload

The input is 32 Parquet files of shipment events (5.1 GB). `invoice_lines` filters them, joins a small table and writes
44,029,389 rows. The time runs from submit to the visible version. Each engine is a JVM on the same 8 cores, and reads and
writes through the same three store nodes, which are not pinned. Neither is Stagewrite's coordinator, which uses 1 to 2
CPU s. Stagewrite also replays 4% of its batches. The peers are Spark 4.1.3 with Iceberg 1.12.0, and the same Spark with
Comet 1.2.0, its native writer and Iceberg 1.11.0 ([their settings](peer-tuning.md)).

`bin/benchmark reference --peers spark,comet`, alone on the machine. These are all three invocations of this commit; the plot
shows each engine's middle median and its whole range.

| vCPU time spent waiting for the host | Stagewrite, s | Spark + Comet, s | Spark, s | Against Comet; Spark | CPU s of the three, without the store |
|---|---|---|---|---|---|
| 1% | 4.24 (4.06 to 5.53); 6.4 cold | 9.13 (9.00 to 10.4) | 22.7 (21.6 to 25.5) | 2.15x; 5.35x | 32; 63; 162 |
| 3% | 5.56 (4.15 to 5.57); 7.3 cold | 10.5 (10.0 to 12.6) | 25.6 (24.6 to 28.3) | 1.88x; 4.61x | 42; 73; 185 |
| 26%, with the baseline series below | 6.26 (5.98 to 6.91); 11.3 cold | 12.6 (9.14 to 14.3) | 26.9 (26.1 to 28.1) | 2.01x; 4.30x | 45; 89; 196 |

The median ratios, 2.0x and 4.6x, meet the targets of 2x and 4.5x **by less than the variation**: each target is missed in one
invocation of three. The aim of 3x Comet is missed. The output is 1,068 MB, against Comet's 1,167 and Spark's 1,171.
The host's speed varies, so compare times only within a row.

The job is bound by the worker's CPU. In a batch's profile (loaded), zstd on the input takes 38%, DuckDB 17%, Java loops and
copies 30% and zstd on the output 8% ([input-decompression.md](input-decompression.md),
[enum-columns.md](enum-columns.md)). 3x Comet needs about a third less CPU (extrapolated).

### Against the baseline

Commit `2cad5a7` is the first that ran this job on a cluster; it writes no column statistics. `bin/benchmark reference`,
alone on the machine, in three alternating invocations of three runs each:

| Commit | Store nodes | Wall time, s | Cold run, s | Worker CPU s | Store CPU s | Output MB |
|---|---|---|---|---|---|---|
| `2cad5a7` | 1 | 8.37 (7.35 to 10.23) | 15.1 (12.5 to 15.9) | 56.4 (47.5 to 67.1) | 5.2 (4.3 to 8.2) | 1,035 |
| `786c86c` | 3 | 4.12 (3.72 to 5.83): 2.0x as fast | 6.9 (6.8 to 7.5) | 29.9 (27.7 to 42.3) | 8.1 (7.0 to 10.1) | 1,068 |

In earlier series, some runs stalled for about 7 s soon after the input's upload. No run of `786c86c` in this table did, and the
cause is unknown ([store-direct-io.md](store-direct-io.md)).

### Other queries

`bin/benchmark reference --peers spark,comet --query QUERY`, commit `2381d23`;
concurrent, two invocations on 16 cores each. The target is 1x Comet and 2x Spark.
Every query **meets** it.

| Query | Plan | Stagewrite, s | Spark + Comet, s | Spark, s | Against Comet; Spark | Output MB of the three |
|---|---|---|---|---|---|---|
| `invoice_lines_by_day` | Partitioned output | 4.76 (4.55 to 4.77) | 11.4 (10.9 to 13.4) | 26.0 (24.3 to 29.2) | 2.4x; 5.5x | 1,068; 1,167; 1,171 |
| `shipment_totals` | Aggregate, by key ranges | 4.12 (3.90 to 5.29) | 9.78 (9.69 to 10.4) | 22.0 (20.3 to 22.2) | 2.4x; 5.3x | 444; 512; 590 |
| `latest_events`, commit `782be6c` | Deduplication, by key ranges | 7.55 (7.26 to 7.93) | 29.2 (26.2 to 30.8) | 35.5 (34.5 to 36.6) | 3.9x; 4.7x | 656; 727; 751 |
| `container_totals` | Aggregate, with the exchange | 10.6 (9.86 to 10.8) | 12.4 (11.4 to 13.0) | 24.3 (23.4 to 26.0) | 1.2x; 2.3x | 564; 615; 672 |
| `latest_container_events` | Deduplication, with the exchange | 12.3 (11.0 to 12.6) | 38.7 (36.0 to 39.4) | 58.2 (57.3 to 59.1) | 3.2x; 4.7x | 619; 718; 727 |

Key ranges apply because the input is nearly ordered by shipment. On unordered input, expect the exchange. Deduplication
gains from removing duplicates within each batch; input whose duplicates are spread over many files was not timed
([first-rank.md](first-rank.md)).

### CPU time of one batch

`bin/benchmark batch-cpu`; seven runs on 4 cores, concurrent:

| Variant | CPU s | Ratio |
|---|---|---|
| Bare tuned DuckDB, local files | 1.30 (1.16 to 1.69) | 1 |
| Its query alone, with no output | 0.77 (0.67 to 1.00) | 0.59 |
| Stagewrite's whole batch, with S3 I/O and checksums | 0.96 (0.84 to 1.51) | 0.74 |

The target of 1.15 is **met**, and the aim of 0.7 is missed.

## Commit and recovery

Simulated store, concurrent, on 10 cores. Each batch has one file with statistics for 14 columns. The latency runs from
the last batch's report to the visible version; each run is a new JVM. Stagewrite has a 1 GB heap and writes manifests
while the job runs. Iceberg has 16 GB and writes them in its commit. By default there are 250,000 batches on 600 slots,
whose last batches finish within 2 s.

| `bin/benchmark commit-latency` | Latency, ms | Target (aim) | Status |
|---|---|---|---|
| Stagewrite | 84 (84 to 86) | 200 ms (100), and 20x the faster Iceberg commit | Met, with the aim: 48x |
| Iceberg 1.12 replace | 4,049 (3,932 to 4,233) | | |
| Iceberg 1.12 overwrite | 6,889 (6,563 to 7,446) | | |
| `--sides stagewrite --batches 2500000 --slots 6000` | 117 (115 to 117) | 500 ms (200) in a 1 GB heap | Met, with the aim |

| `bin/benchmark recovery`: 250,000 batches, 10,000 replays, no warm-up | Time, s | Target | Status |
|---|---|---|---|
| A successor recovers a half-finished job | 0.33 (0.27 to 0.49) | | |
| A successor commits a fully staged job | 0.33 (0.33 to 0.41) | 3 s | Met |
| A commit with no range records | 10.6 (10.4 to 10.7) | 30 s | Met |
| `gc` of the job's orphans and records | 1.24 (0.91 to 1.50) | 30 s | Met |

## Scheduling and latency

| Benchmark | Cores | Measure | Result | Target (aim) | Status |
|---|---|---|---|---|---|
| `tiny-batches` | 32 | Batches of 10 rows through one coordinator, one worker and three store nodes, after planning | 7,012/s (6,665 to 7,863); 4,352/s cold | 3,000 (10,000) | Met; aim missed |
| `first-batch` | 32 | Submit to the first staged batch, for an Iceberg input of 250,000 files | 0.78 s (0.58 to 1.59); 1.3 s cold | 5 s (1) | Met; the aim once warm |
| With `--prefix --runs 1 --request-latency 2 --listing-latency 20`, commit `034e84e` | 32 | The same for a listed prefix, whose 250,000 footers are read; three invocations | 7.8 s (7.7 to 9.6); 10.4 to 11.8 s cold | | |
| `small-job --runs 5`, three invocations | 8 | 1,000 rows on a running cluster, from a running client | 0.16 s (0.14 to 0.21) | 0.5 s (0.2) | Met, with the aim |
| | | The same with `bin/stagewrite run` | 0.40 s (0.36 to 0.46); 0.51 s (0.44 to 0.76) concurrent | 0.5 s (0.2) | Met alone, **missed** concurrent; aim missed |
| | | In process from a cold start, local files | 1.02 s (0.93 to 1.19) | 3 s (1.5) | Met, with the aim |
| `dashboards`, concurrent | 12 | p99 of 1,000 clients that poll the catalog every 2 s, during about 23 commits a run; no error or stale version in any run | 28 ms (8.5 to 31) | 50 ms (10) | Met; aim missed |
| | | The first 15 s of a cold cluster; of a failover; of a restarted coordinator. One run each | 27; 17; 19 ms | 50 ms (10) | Met; aim missed |

A tiny batch costs 3.4 CPU ms: 1.7 in the worker, 1.2 in the store and 0.55 in the coordinator. That limits 32 cores to about
9,000 a second ([tiny-batches.md](tiny-batches.md)). The command's extra time is the start of its launcher, JVM and
argument parser ([start-up.md](start-up.md)).

Two results were better in earlier series: the command took 0.37 s (0.34 to 0.42) at `782be6c`, and the warm dashboards' p99 was 8.2 to
9.3 ms at `75d9439` ([rest-catalog.md](rest-catalog.md)). The commits were not run alternately, so the cause may be
the code or the machine's load.

## Faults and skew

`fault-overhead` runs a CPU-bound job with workers of one slot and three store nodes, on 32 cores unless stated otherwise.

| Fault | Benchmark | Without, s | With, s | Target (aim) for the added time | Status |
|---|---|---|---|---|---|
| One file has half of the rows | `reference --skewed`, commit `782be6c`, concurrent | 5.35 (5.14 to 7.16) | 4.96 (4.85 to 5.58) | 10% (3%) | Met: below the variation; 4.2% loaded |
| One of 16 workers is 10x slower | `fault-overhead --faults none,slow_worker` | 24.2 (23.8 to 24.6) | 25.4 (25.3 to 27.1) | 10% (3%) | Met: 4.8%; aim missed |
| One of 8 | The same with `--workers 8 --batches 900`, commit `e1b16a3`; four runs on 10 cores, loaded | 22.9 (22.5 to 24.1) | 24.6 (23.8 to 24.9) | 10% (3%) | Met: 7.8%; aim missed |
| One of 28 | The same with `--workers 28 --batches 3500`, commit `75d9439` | 24.4 (23.9 to 26.2) | 24.9 (23.5 to 24.9) | 10% (3%) | Met: 2.2%, below the variation |
| One of 10 workers, the active coordinator and a store node are killed | `fault-overhead --faults FAULT --workers 10 --batches 11600 --warm-ups 0 --runs 1`, with `none` and `combined`, commit `deca305`; three concurrent pairs, 16 cores for each job | 182.9 (182.7 to 201.8) | 186.5 (185.5 to 210.1) | 15% (5%) in a job of 3 minutes | Met, with the aim: 1.9% (1.6 to 4.1%) |

- The slow worker's lost capacity alone would add 12.7% with 8 workers, 6.0% with 16 and 3.3% with 28. The results are lower, probably
  because the other workers gain its share of the machine. On separate machines, expect the lost capacity, which **misses** the
  target with 8 workers ([speculation.md](speculation.md)).
- In the last row, the standby took over in 1.01 s (0.95 to 1.19), which meets the target of 5 s.

## Separate machines

AMD EPYC virtual machines with 4 GiB for each core, about 100 MB/s of network each and a round trip of 2 ms or more.
`bin/benchmark generate-input` writes the input. `bin/benchmark deployed-cluster` runs the job with 4% replays, polling
readers and a `gc` loop.

### 600 workers and 250,000 batches

`deployed-cluster --batch-size 0 --zombies 20`, commit `a23f436`: 600 workers of 1 core, and 9 store nodes and 2 coordinators
of 8 cores. Batches are shrunk to 200 events, with 10,000 replays and stale listings. Each row is one run. All results
matched a single-machine run, and readers saw only whole versions ([large-run.md](large-run.md)).

| Run | Planning, s | Execution, s | Commit, ms |
|---|---|---|---|
| Cold workers | 34.7 | 47.6 | 81 |
| Warm workers | 29.7 | 41.3 (6,050 batches/s) | 68 |
| 60 workers killed; the active coordinator and a store node lose power | 24.8 | 50.6 | 77 |

The failures added 9.3 s, or 23%, to the execution. That would be 5% of a 3-minute job (extrapolated). The input was a
listed prefix, so planning read 250,000 footers.

Planning such a prefix was measured again on seven machines: six store nodes of 4 cores and a coordinator of 8. It takes 15.1 s
(14.4 to 16.7) at `5f57302`, against 24.1 s (22.8 to 24.4) at `fcbc32a`. A coordinator's first job takes 17.8 s (17.1 to 19.2).
The footers nearly saturate the coordinator's link ([planning-time.md](planning-time.md)).

### Scaling with full-size batches

`deployed-cluster --batch-size 200MB --runs 4 --skip-verify`, commit `66213bb`. For each worker of 1 core there are
12 files of 160 MB and one store node of 2 cores. The last result of each row matched a single-machine run.

| Workers | Wall time, s | Cold run, s | Batches/s for each worker |
|---|---|---|---|
| 8 | 29.5 (29.4 to 31.6) | 43.4 | 0.407 |
| 64 | 31.4 (31.3 to 33.4) | 44.7 | 0.382 |

The ratio of 94% (88 to 101% for the extreme pairs) **meets** the target of 85%, and misses the aim of 95%.

The store alone (`deployed-store`, commit `aac7d32`) gains 7.3 to 9.3 times in small and large PUTs and GETs from 3 to 30 nodes
([store-scaling.md](store-scaling.md)).

### 40 TB in an hour (extrapolated)

| Resource | Need for 69 batches/s |
|---|---|
| Coordinators | One and a standby |
| Worker cores | 182, at the 64-worker rate |
| Store nodes like those measured (2 cores, 100 MB/s) | 182 |
| Store network | 9.9 GB/s sent and 7.2 GB/s received: 8 nodes at 10 Gbit/s, with no slack |
| Store disks | 7.2 GB/s written: 36 disks at 200 MB/s |
| Store space | 170 TB for three copies of the input and of two versions |

## The bundled store

```sh
micromamba create -y -p /tmp/peers -c conda-forge minio-server seaweedfs
bin/benchmark store --stores stagewrite,minio,minio_cluster,seaweedfs --peer-programs /tmp/peers/bin \
  --minio-host LOCAL_ADDRESS --seconds 3 --runs 5
```

Concurrent; the servers have 8 cores and the client 4. The bundled store and SeaweedFS 4.18 are three processes with three
copies; SeaweedFS does not fsync. MinIO 2025-01-20 has four erasure-coded drives, so it writes two bytes for each byte. It
runs as one process, and as the four that would survive the loss of a machine. The bundled store gets 50 s more warm-up: a
fresh one did 6,935 small PUTs a second. The targets are judged against the better replicated peer: four-node MinIO or SeaweedFS.

| Measure | Bundled store | MinIO, four nodes | SeaweedFS | Target | Status | MinIO, one process | Ratio to it |
|---|---|---|---|---|---|---|---|
| 1 KB conditional PUT/s | 20,183 (19,214 to 21,956) | 828 (718 to 893) | 3,100 (2,502 to 3,349) | 5x | Met: 6.5x | 1,172 (1,133 to 1,324) | 17x |
| 1 KB GET/s | 47,970 (26,988 to 52,247) | 4,888 (3,769 to 5,026) | 15,314 (13,531 to 17,476) | 2x | Met: 3.1x | 12,091 (10,938 to 13,311) | 4.0x |
| 36 MB PUT, CPU s/GB | 2.18 (2.05 to 2.26) | 5.19 (4.68 to 5.74) | 20.2 (17.6 to 26.4) | 0.5x | Met: 0.42x | 3.18 (3.15 to 3.36) | 0.69x |
| 36 MB GET, CPU s/GB | 0.59 (0.55 to 0.93) | 1.87 (1.50 to 2.09) | 1.64 (1.47 to 1.70) | 0.5x | Met: 0.36x | 1.02 (0.82 to 1.10) | 0.58x |

- Against one-process MinIO, both 36 MB rows would **miss** the target.
- Those rows use the header `x-stagewrite-cache: bypass`, which data files carry. Without it (`--cache keep`, commit `afe617a`), a
  PUT costs 3.87 CPU s/GB (3.85 to 3.96) and a GET 0.48 (0.45 to 0.51). There, an uncached GET ran at 2.8 GB/s and a cached one at 8.2.
- Two earlier series at `afe617a`, which has more event loops, gave PUT ratios of 0.53 and, with `--jit-seconds 150`, 0.48
  ([store-direct-io.md](store-direct-io.md)).
- With a leader killed, the longest write took 0.92 s, which meets the target of 2 s. With a leader paused it took 1.56 s.
  Each is one run.

## The Spark connector

| Benchmark | Connector | Iceberg's writer | Target | Status |
|---|---|---|---|---|
| `reference --peers spark,comet,connector`, commit `782be6c` | 17.5 s (16.9 to 18.8), 127 CPU s | 22.3 s (21.2 to 22.8), 161 CPU s | No slower | Met: 1.27x as fast |
| `spark-driver-memory --tasks 250000`: live heap above Spark's own 481 MB; one run, loaded | 115 MB | 1.9 GB (extrapolated from 25,000 tasks) | Small | Met |
