# Figures of release 0.2.0

[Performance](../docs/performance.md) has the current figures and the method. These were measured for release 0.2.0 or, where labelled, 0.1.0; the deletion vectors and `many-jobs` are from the work on 0.4.0.
Other entries of the journal rest on them. "Loaded" means that the machine also ran builds and tests.

## Results of the suites

Commit `32101ef0` at `--scale 1`, on 8 of a virtual machine's 32 AMD EPYC cores, with three timed runs after one warm-up. A speedup is the faster
peer's median time over Stagewrite's; parentheses give the range of the runs. `tpch` used three local store nodes, and the other suites one.

| Suite | Workers | Geometric mean | Means of single rounds | Worst query | Mean over Comet alone | Peer's CPU time over Stagewrite's |
|---|---|---|---|---|---|---|
| `nightly` | 1 | 2.29x | 2.20 to 2.39 | 1.20x, `events_with_shipments` | 2.66x | 2.17 |
| `nightly` | 4 | 2.26x | 2.18 to 2.29 | 1.20x, `top_customers` | 2.62x | 2.11 |
| `tpch` | 1 | 1.70x | 1.62 to 1.69 | 1.07x, q22 | 2.05x | 1.77 |
| `tpch` | 4 | 1.55x | 1.49 to 1.58 | 0.92x, q11 | 1.87x | 1.54 |

- Without `deduplicate_events` and `upsert_with_union`, the nightly means are 2.01x and 1.98x. Those two had three runs of a short
  query as their warm-up. The nightly suite ran as five invocations on two such machines.
- During `tpch`, the host took up to 7 of the 32 cores for other tenants, and a test run may have overlapped q1 to q8.
- Trino has no time where it [lost or did not finish a trial](peer-tuning.md#trino).
- [The journal](suite-results.md) compares these figures with their targets.

Speedups are for one worker and for four. CPU seconds and sizes are for one worker, four workers and the faster peer.

| Query | One worker, s | Four workers, s | Comet, s | Trino, s | Speedups | CPU s | Output MB |
|---|---|---|---|---|---|---|---|
| `quality_summary` | 1.96 (1.74 to 2.02) | 2.04 (1.96 to 2.16) | 4.49 (4.43 to 4.68) | 2.64 (2.63 to 2.69) | 1.35; 1.29 | 14; 15; 19 | Under 0.1 |
| `top_customers` | 1.91 (1.82 to 2.05) | 1.94 (1.79 to 1.97) | 4.01 (3.22 to 4.49) | 2.33 (2.21 to 2.46) | 1.22; 1.20 | 13; 13; 16 | Under 0.1 |
| `rolling_revenue` | 1.34 (1.10 to 1.37) | 1.17 (1.16 to 1.38) | 4.74 (4.57 to 4.89) | 2.06 (1.84 to 2.13) | 1.54; 1.76 | 8.8; 8.1; 13 | Under 0.1 |
| `temperature_alerts` | 7.18 (6.00 to 7.96) | 7.30 (7.01 to 7.81) | 17.1 (13.8 to 17.8) |  | 2.38; 2.34 | 52; 52; 84 | 92; 92; 97 |
| `priced_deliveries` | 4.84 (4.18 to 5.14) | 4.48 (4.48 to 4.98) | 12.7 (12.6 to 13.2) |  | 2.62; 2.83 | 33; 33; 89 | 472; 472; 528 |
| `monthly_statements` | 3.91 (3.50 to 4.13) | 4.25 (3.82 to 4.59) | 8.84 (8.46 to 9.06) |  | 2.26; 2.08 | 28; 30; 60 | 1.2; 1.2; 1.3 |
| `shipment_milestones` | 5.95 (5.94 to 6.01) | 6.46 (6.03 to 7.03) | 29.6 (28.8 to 29.7) |  | 4.97; 4.58 | 44; 48; 216 | 375; 375; 384 |
| `carrier_on_time_rate` | 2.44 (2.40 to 2.45) | 2.59 (2.54 to 2.66) | 3.93 (3.67 to 4.89) |  | 1.61; 1.52 | 16; 18; 25 | Under 0.1 |
| `undelivered_shipments` | 0.96 (0.96 to 1.02) | 1.11 (1.04 to 1.28) | 3.25 (3.14 to 3.30) |  | 3.39; 2.93 | 5.7; 6.4; 18 | 1.3; 1.3; 1.2 |
| `events_with_shipments` | 23.0 (21.0 to 24.1) | 22.2 (20.6 to 23.6) | 27.6 (26.5 to 28.4) |  | 1.20; 1.25 | 171; 164; 188 | 2,145; 2,145; 2,218 |
| `changes_since_yesterday` | 9.53 (8.31 to 9.85) | 9.46 (9.36 to 10.46) | 17.9 (17.1 to 19.9) |  | 1.87; 1.89 | 71; 72; 123 | 20; 20; 21 |
| `deduplicate_events` | 37.4 (28.2 to 52.5) | 40.4 (30.8 to 47.4) | 176.7 (150.0 to 184.8) |  | 4.72; 4.38 | 270; 294; 1,248 | 4,652; 4,652; 6,665 |
| `upsert_with_union` | 29.2 (25.7 to 34.9) | 27.4 (25.5 to 29.0) | 137.6 (124.1 to 162.5) |  | 4.71; 5.02 | 216; 206; 1,005 | 4,649; 4,652; 6,665 |

| Query | One worker, s | Four workers, s | Comet, s | Trino, s | Speedups | CPU s |
|---|---|---|---|---|---|---|
| q1 | 0.94 (0.89 to 1.10) | 1.05 (1.02 to 1.08) | 3.02 (3.02 to 3.12) | 1.70 (1.46 to 1.73) | 1.81; 1.62 | 5.7; 6.6; 11 |
| q2 | 0.62 (0.60 to 0.62) | 0.71 (0.67 to 0.75) | 1.73 (1.37 to 1.78) | 1.01 (0.90 to 1.34) | 1.63; 1.42 | 2.4; 3.2; 5.0 |
| q3 | 1.22 (1.05 to 1.47) | 1.41 (1.30 to 1.53) | 2.33 (2.32 to 2.38) | 2.10 (2.04 to 2.26) | 1.72; 1.49 | 7.3; 8.5; 14 |
| q4 | 0.65 (0.57 to 0.70) | 0.68 (0.58 to 0.87) | 1.73 (1.63 to 1.74) | 1.88 (1.88 to 2.02) | 2.66; 2.54 | 3.6; 3.9; 9.7 |
| q5 | 1.23 (1.14 to 1.50) | 1.30 (1.22 to 1.46) | 3.82 (3.78 to 4.03) | 2.62 (2.17 to 2.74) | 2.13; 2.02 | 6.8; 7.2; 14 |
| q6 | 0.51 (0.49 to 0.54) | 0.57 (0.55 to 0.59) | 0.80 (0.73 to 0.83) | 0.82 (0.69 to 0.84) | 1.57; 1.40 | 2.8; 3.3; 3.4 |
| q7 | 1.29 (1.20 to 1.34) | 1.46 (1.27 to 1.47) | 1.92 (1.90 to 2.12) | 1.63 (1.46 to 1.66) | 1.26; 1.12 | 7.8; 8.6; 8.1 |
| q8 | 1.11 (1.05 to 1.25) | 1.24 (1.13 to 1.45) | 2.31 (2.00 to 2.36) | 1.92 (1.88 to 1.98) | 1.73; 1.55 | 6.4; 7.5; 9.4 |
| q9 | 2.55 (2.44 to 2.68) | 2.66 (2.56 to 2.79) | 3.06 (2.81 to 3.20) | 4.08 (3.26 to 5.19) | 1.20; 1.15 | 13; 16; 17 |
| q10 | 3.57 (3.27 to 3.61) | 3.78 (3.78 to 3.86) | 4.15 (4.15 to 4.40) | 4.59 (4.46 to 4.81) | 1.16; 1.10 | 14; 16; 20 |
| q11 | 0.58 (0.56 to 0.65) | 0.74 (0.63 to 0.79) | 1.41 (1.40 to 1.51) | 0.68 (0.67 to 0.71) | 1.17; 0.92 | 1.7; 2.1; 2.8 |
| q12 | 1.18 (1.11 to 1.18) | 1.16 (1.11 to 1.24) | 2.62 (2.23 to 2.77) | 1.88 (1.69 to 2.12) | 1.59; 1.62 | 6.1; 6.4; 8.1 |
| q13 | 1.19 (1.17 to 1.69) | 1.69 (1.25 to 1.78) | 2.11 (1.74 to 2.58) | 3.69 (2.71 to 3.74) | 1.77; 1.25 | 6.9; 9.8; 11 |
| q14 | 1.11 (1.06 to 1.11) | 1.26 (1.22 to 1.28) | 2.07 (1.84 to 2.10) | 1.93 (1.69 to 1.94) | 1.74; 1.53 | 4.8; 5.5; 8.2 |
| q15 | 0.96 (0.90 to 1.04) | 1.06 (1.00 to 1.08) | 2.74 (2.57 to 2.75) | 2.76 (2.55 to 2.77) | 2.85; 2.58 | 4.2; 4.7; 11 |
| q16 | 0.98 (0.98 to 0.99) | 1.09 (1.07 to 1.19) | 1.77 (1.61 to 1.88) | 1.75 (1.62 to 1.88) | 1.79; 1.61 | 3.4; 4.2; 8.2 |
| q17 | 1.18 (0.88 to 1.57) | 1.03 (1.01 to 1.41) | 1.58 (1.24 to 1.95) | 4.41 (3.99 to 5.87) | 1.34; 1.53 | 6.1; 5.5; 7.5 |
| q18 | 1.65 (1.61 to 1.83) | 1.76 (1.72 to 1.80) | 5.21 (5.11 to 5.56) | 3.55 (3.17 to 4.53) | 2.15; 2.02 | 9.7; 10; 22 |
| q19 | 0.49 (0.49 to 0.50) | 0.52 (0.52 to 0.54) | 0.99 (0.89 to 1.04) | 1.08 (0.92 to 1.14) | 2.02; 1.90 | 2.6; 3.1; 5.4 |
| q20 | 0.69 (0.68 to 0.91) | 0.81 (0.73 to 0.93) | 1.27 (1.01 to 1.38) | 1.09 (0.89 to 1.23) | 1.58; 1.35 | 2.8; 3.4; 5.0 |
| q21 | 3.29 (3.19 to 5.32) | 3.19 (3.13 to 5.08) | 13.4 (10.8 to 14.5) | 10.2 (7.8 to 11.3) | 3.09; 3.19 | 22; 23; 54 |
| q22 | 1.49 (1.07 to 1.56) | 1.56 (1.51 to 1.78) | 1.83 (1.71 to 2.01) | 1.60 (1.27 to 1.68) | 1.07; 1.03 | 4.1; 4.8; 8.7 |

With one worker:

| Query | Stagewrite, s | Comet, s | Speedup | CPU s | Output MB |
|---|---|---|---|---|---|
| `latest_container_events` | 13.7 (13.2 to 14.2) | 24.1 (24.0 to 24.7) | 1.76 | 98; 174 | 596; 723 |
| `aggregate_unordered` | 19.7 (16.8 to 23.2) | 32.2 (30.2 to 45.1) | 1.64 | 140; 204 | 117; 125 |
| `deduplicate_unordered` | 22.0 (20.9 to 27.7) | 63.0 (60.7 to 65.9) | 2.87 | 160; 458 | 2,022; 2,348 |

## Query suites on one machine

On 8 cores, the nightly suite runs about twice as fast as with the faster of Comet and Trino, and TPC-H at scale factor 10 about 1.6 to 1.7 times.
[Benchmark suites](#results-of-the-suites) has each query, with CPU times and output sizes.
The `layout` suite is [below](#partitioned-and-sorted-writes).

### Large outputs

`bin/benchmark suite --queries NAME --stores 1 --warm-ups 2` on an 8-core machine that also ran the store, and whose speed varied by half.

| Query | Stagewrite, s | Comet, s | Ratio | Output, MB | Comet's, MB |
|---|---|---|---|---|---|
| `invoice_lines`, the reference job: filters 5.1 GB of events, joins a small table and writes 44,029,389 rows | 9.9 (9.0 to 10.0) | 18.4 (17.6 to 18.8) | 1.86 | 1,100 | 1,168 |
| `nested_lines` | 18.3 (17.7 to 19.8) | 31.7 (30.4 to 32.3) | 1.74 | 1,599 | 1,679 |
| `joined_lines` | 11.1 (10.7 to 12.1) | 30.7 (27.8 to 31.0) | 2.76 | 756 | 876 |

The reference job is 16% slower than in release 0.1.0, whose delta encodings left zstd less to compress than
[PLAIN pages](plain-pages.md) do. Three alternating invocations of `bin/benchmark reference`, of three runs each, on 8 of 32 cores:

| Commit | Wall time, s | Worker CPU, s | Output, MB |
|---|---|---|---|
| `32101ef0` | 5.83 (4.86 to 6.25) | 42.2 (35.9 to 45.7) | 1,099 |
| `e666e59`, release 0.1.0 | 5.04 (4.31 to 5.56) | 37.0 (31.2 to 40.9) | 1,068 |

## Separate machines

Each machine sends about 100 MB/s, with a round trip of 2 ms or more.

### 16 workers beside Spark

[`suite --deployed`](../docs/benchmark-suites.md#on-a-deployed-cluster) at commit `32101ef0`, on 16 workers of 4 cores and store nodes of 2 cores. The first three queries read 20 GB, and the
nightly ones 28.5 GB of events. A cell lists every timed run, in seconds. With 8 store nodes, the nightly queries shared one warm-up query, which
favours Stagewrite. Trino was not run here. [The journal](cluster-results.md) lists the discarded runs.

| Query | 32 stores: Stagewrite | Comet | Ratio | 8 stores: Stagewrite | Comet | Ratio |
|---|---|---|---|---|---|---|
| `invoice_lines` | 9.7, 8.5, 8.6 | 20.1, 15.3, 16.7 | 2.0 | 20.4, 21.4 | 33.2, 26.2 | 1.4 |
| `aggregate_unordered` | 13.8, 14.4, 13.4 | 22.7, 21.8, 25.1 | 1.6 | 13.3, 13.2 | 25.1, 24.5 | 1.9 |
| `deduplicate_unordered` | 23.5, 21.3 | 49.8 | 2.2 | 34.8 | Not tuned | |
| `quality_summary` | 3.8, 3.7 | 8.6, 9.0 | 2.4 | 4.5 | 15.9 | 3.6 |
| `top_customers` | 4.5, 3.6 | 9.6, 13.0 | 2.8 | 4.0 | 7.6 | 1.9 |
| `rolling_revenue` | 1.3, 1.3 | 6.7, 8.1 | 5.8 | 1.3 | 8.5 | 6.4 |
| `temperature_alerts` | 7.6, 7.6 | 13.4, 13.2 | 1.7 | 10.4 | 21.8 | 2.1 |
| `priced_deliveries` | 6.7, 6.3 | 15.4, 16.5 | 2.5 | 13.1 | 21.9 | 1.7 |
| `monthly_statements` | 7.5, 8.2 | 13.8, 13.6 | 1.7 | 9.6 | 16.2 | 1.7 |
| `shipment_milestones` | 10.3, 10.5 | 45.7 | 4.4 | 11.8 | 50.4 | 4.3 |
| `carrier_on_time_rate` | 6.2, 6.6 | 9.4, 8.8 | 1.4 | 5.5 | 8.5 | 1.5 |
| `undelivered_shipments` | 4.1, 3.2 | 7.6, 7.1 | 2.0 | 2.6 | 6.4 | 2.4 |
| `events_with_shipments` | 28.0 | 53.7 | 1.9 | 45.2 | 57.1 | 1.3 |
| `changes_since_yesterday` | 12.4 | 23.7 | 1.9 | Not run | | |
| `deduplicate_events` | 49.6 | 182.3 | 3.7 | Not run | | |
| `upsert_with_union` | Not run | | | Not run | | |
| Geometric mean; worst | | | 2.3; 1.4 | | | 2.2; 1.3 |

The last rows from `events_with_shipments` on had no warm-up of their own.

| With 32 stores, from the worker machines' counters | Stagewrite | Comet | Ratio |
|---|---|---|---|
| `aggregate_unordered`: CPU s | 637 | 915 | 0.70 |
| GB sent, without the output | 8.8 | 7.2 | 1.2 |
| `deduplicate_unordered`: CPU s | 1,054 | 2,521 | 0.42 |
| GB sent, without the output | 11.2 | 12.1 | 0.93 |

### 64 workers

The same machine sizes, with as many store nodes as workers and 1.3 GB of input for each worker.

| Query | 16 workers, s | 64 workers, s | Throughput of a worker |
|---|---|---|---|
| `invoice_lines` | 10.6 (9.9 to 11.7) | 16.0 (14.7 to 18.8) | 66% |
| `aggregate_unordered` | 13.9 (13.4 to 14.4) | 17.4 (16.5 to 17.6) | 80% |
| `deduplicate_unordered` | 28.5 (28.3 to 29.6) | 33.4 and 37.4 | 80% |

In the last third of `invoice_lines`, a quarter of the 64 store nodes or fewer are still busy. Jobs this short end with their slowest store nodes.

### Copies of exchange data

`aggregate_unordered` through the command line, on 16 workers and 16 store nodes, for each [`--exchange` mode](../docs/exchange.md#copies). The modes ran one after
another. A lost worker's processes are killed, and restart at once without their files. All 39 checksums were equal.

| Mode | No failure, s | One worker lost every 8 s | 2 workers lost between the stages |
|---|---|---|---|
| `workers`, the default | 12.4 (12.4 to 12.5) | 12.8 (12.5 to 13.5) | 14.5 (14.2 to 14.8) |
| `single-copy` | 15.2 (14.7 to 16.0) | 15.3 (14.9 to 18.6) | 16.5 (16.2 to 16.8) |
| `replicated` | 23.2 (23.1 to 26.3) | 24.8 (23.6 to 27.4) | 23.9 (23.5 to 31.2) |

A machine that fails silently takes 5 s longer to detect.

### Failures between two stages

On 16 workers and 32 store nodes, a job deduplicates 28.5 GB of events, joins them to shipments and writes 34 GB in 38 partitions. After the 35 GB exchange
that feeds the join, two workers, the active coordinator and a store node are killed and restart empty. Every checksum was equal.

| Alternating runs | Whole job, s | The join stage, with the recovery, s |
|---|---|---|
| No failure | 112, 148, 129 | 28, 25, 27 |
| With the failures | 108, 154, 131 | 32, 39, 35 |

The join stage's 7 s are 6% of the job. The whole times vary more than that, probably because one store node's disk was nearly full.

### 600 workers

`bin/benchmark deployed-cluster --zombies 20` deduplicates 960 million unordered events, joins them to 154 million shipments and writes 64 partitions.
A small `--batch-size` gives about as many reads as exchanges of 20 TB have. There are replays, zombies, stale listings, polling readers and a `gc` loop.
During an exchange, about 60 workers lose their disks, and a store node and the active coordinator fail. [wide-exchange.md](wide-exchange.md) has both runs.

| | Narrow rows, before bulk exchange reads | Wide rows, on the exchange of 0.2.0 |
|---|---|---|
| Machines | 599 workers of 1 core; 24 store nodes | 584 workers of 1 core and 16 of 4; 62 store nodes |
| The join's exchange, as producers by consumers | 6,188 by 6,483; 17 GB | 9,600 by 6,277; 187 GB |
| Time | 917 s, with a commit of 81 ms | 26,885 of 26,893 batches were staged after 410 s |
| Result | The checksum of a plain DuckDB on one machine; 8,945 polls saw only whole versions | **Not verified:** the machines were shut down before the commit and the checksum were read |

At the rate of the 129 s job above, this query on 40 TB in an hour needs about 3,200 worker cores, 32 GB/s between workers and 104 TB of worker disks,
since both large exchanges stay until the job ends. The store must write 13 GB/s, before replication. All of these are extrapolated.

### Row-local jobs (0.1.0)

| Run | Result |
|---|---|
| 250,000 batches of 200 events on 600 workers of 1 core, with 10,000 replays and stale listings | 41 s after planning; a commit of 68 ms |
| The same while 60 workers, the coordinator and a store node fail | 51 s; 77 ms |
| Batches of 160 MB on 8 and on 64 workers of 1 core, each with a store node | 0.407 and 0.382 batches/s for each worker |
| 40 TB in an hour at that rate (extrapolated) | 182 worker cores; a store that sends 9.9 GB/s and writes 7.2 GB/s |

## Commit and recovery

Simulated store. Each batch has one file with statistics for 14 columns. The latency runs from
the last batch's report to the visible version; each run is a new JVM. Stagewrite has a 1 GB heap and writes manifests
while the job runs. Iceberg has 16 GB and writes them in its commit. By default there are 250,000 batches on 600 slots,
whose last batches finish within 2 s.

| Benchmark | Measure | Result |
|---|---|---|
| `commit-latency` | Stagewrite, on 8 cores | 85 ms (84 to 96) |
| | Iceberg 1.12's replace; its overwrite (0.1.0) | 4,049 ms (3,932 to 4,233); 6,889 ms (6,563 to 7,446) |
| `coordinator-scale` | 2.5 million batches on 6,000 simulated workers; one run | 241 ms, with 115 MB of heap |
| `recovery`, on 8 cores, without a warm-up | A successor recovers a half-finished job | 0.32 s (0.31 to 0.98) |
| | A successor commits a fully staged job, and checks its files again | 0.99 s (0.84 to 1.12) |
| | A commit with no range records | 10.5 s (10.5 to 10.7) |
| | `gc` of the job's orphans and records | 0.97 s (0.95 to 2.34) |

## Partitioned and sorted writes

`bin/benchmark suite --scale 0.4 --stores 1 --queries layout` writes 24 million unordered rows, on 8 cores that also run the store. On one machine the
exchange [compresses few strings](../docs/exchange.md#decisions-from-measured-sizes); compressing all, as on a network, took 6% longer for 365 partitions and 20% for the sort.

| Layout | Stagewrite, s | Comet, s | Ratio |
|---|---|---|---|
| 64 partitions | 5.0 (4.8 to 5.0) | 11.5 (11.2 to 12.4) | 2.3 |
| 365 partitions | 5.5 (5.3 to 6.0) | 13.6 (12.2 to 13.8) | 2.5 |
| 2,526 partitions | 7.9 (7.8 to 45, when the idle Comet's 25 GB had exhausted the memory) | 22.7 (19.4 to 28.9, after its restart) | 2.9; 2.5 for the fastest runs |
| Sorted, run alone | 7.2 (7.0 to 7.2) | 12.3 (11.7 to 12.5) | 1.7; 1.9 and 2.2 in [other series](file-layout.md#a-second-design) |

`bin/benchmark reader-tables --directory D` writes 78 million events by day, sorted by customer, with Stagewrite and with Spark.
`python benchmarks/read_tables.py D/stagewrite D/spark` reads one customer's month from those local files; 15 runs, loaded.

| Reader | Stagewrite's table, ms | Spark's table, ms | Ratio |
|---|---|---|---|
| Trino 434 | 336 (245 to 506) | 376 (298 to 473) | 1.1 |
| pyiceberg 0.11 | 465 (392 to 604) | 2,474 (2,128 to 2,698) | 5.3 |

## Corrections and table growth

`bin/benchmark corrections --stores 1` corrects a table
of 39 million rows and 1 GB in 38 partitions, on 8 cores. Both engines start from the same files. Comet runs a copy-on-write `MERGE`
or `rewrite_data_files`.

| Scenario | Stagewrite, s | Comet, s | Ratio |
|---|---|---|---|
| Upsert of 1% of the rows, in every file | 5.3 (5.3 to 5.9) | 46.9 (46.0 to 49.3) | 8.8 |
| Upsert of 1% of the rows, in 4 of 38 files | 1.4 (1.3 to 1.5) | 6.4 (6.4 to 10.4) | 4.5 |
| Compaction of 519 files | 2.4 (2.2 to 2.7) | 8.7 (8.1 to 8.7) | 3.6 |
| Compaction of 6,294 files | 8.0 (7.4 to 8.2) | 17.7 (17.0 to 18.0) | 2.2 |

[Deletion vectors](../docs/corrections.md#deletion-vectors) avoid the rewrite. `bin/benchmark corrections --stores 1 --scale 0.144 --scenarios upsert_sparse
--methods upsert,upsert_on_read --runs 2` changes 183,000 of 28 million rows, in every file. The machine was loaded.

| Upsert | Seconds | CPU s | Written |
|---|---|---|---|
| Copy-on-write | 5.0, 5.0 | 21.5, 22.1 | 685 MB |
| Merge-on-read | 0.9, 0.7 | 2.7, 2.2 | 6 MB |

A `MERGE` takes about as long as the upsert of the same rows. On a warm local cluster with 8 busy cores and a table of 12 million rows with deletion vectors,
131,000 rows took 0.51 to 0.58 s against 0.48 to 0.49 s, and 4.3 million took 1.3 to 1.7 s against 1.6 to 1.8 s.

| Measure | Command | Result |
|---|---|---|
| Last batch to visible: 250,000 files in 365 partitions, three store nodes. Every file check reads the same object | `bin/benchmark commit-latency --sides stagewrite --partitioned --partitions 365 --deployed` | 44 ms (44 to 50) |
| Metadata after 2,000 appends without expiry | `bin/benchmark appends --directory D` | 186 MB; 12 current manifests |
| pyiceberg's scan planning there, and with the same files from one job; nine runs, loaded | `python benchmarks/plan_tables.py D/appended D/single` | 308 and 265 ms, after loading the table in 129 and 20 ms |
| 365 nights of upserts, backfills, `compact`, `expire` and `gc`; 182,500 rows in memory; one run, loaded | `./mvnw test -pl query -am -Dtest=NightlyCorrectionsTest -Dnights.count=365` | From night 60 to 360, metadata goes from 2.4 to 2.5 MB, and a commit from 13 to 8 ms |

## Scheduling and latency

Commit `af036309`, with all processes on one machine of 8 cores. It ran nothing else, but its speed varied by up to 50% within an hour.
Release 0.1.0 ran on the same machine, alternately only in `small-job` and `first-batch`.

| Benchmark | Measure | Result | Release 0.1.0 |
|---|---|---|---|
| `fixed-cost`, five invocations | A job of one query stage, from a running client | 167 ms (119 to 199) | |
| | One more query stage | 60 ms (37 to 69) | |
| `sharing --runs 3` | Small batches beside large ones, against their time alone | 2.3x | |
| `many-jobs`, one run on 10 cores of another, overloaded machine | 1,000 mixed jobs, 200 at once, on 6 slots: the time in which slots computed | 90% | |
| | Submit to commit of a small job, median and p99; planning was 6.1 and 12.6 s of it | 8.8 and 13.9 s | |
| `small-job`, three invocations | 1,000 rows from a running client | 0.21 s (0.21 to 0.22) | 0.19 s (0.18 to 0.20) |
| | With `bin/stagewrite run` | 0.53 s (0.51 to 0.56) | 0.47 s (0.45 to 0.50) |
| | In process from a cold start, local files | 1.17 s (1.14 to 1.24) | 1.25 s (1.19 to 1.27) |
| `first-batch` | Submit to the first staged batch, for an Iceberg input of 250,000 files | 1.94 s (1.57 to 2.00) | 1.72 s (1.24 to 2.12) |
| | A coordinator's first such job; one run | 5.0 s | 1.9 s |
| `tiny-batches` | Batches of 10 rows a second, through one coordinator and one worker | 1,582 (1,523 to 1,739) | 1,509 and 1,668 |
| `dashboards` | p99 of 1,000 clients that poll the catalog every 2 s; no error or stale version | 10 ms (9 to 13) | 7 ms (7 to 16) |
| | The same on new coordinators; in a failover; in a restart; one run each | 53; 23; 113 ms | 33; 16; 19 ms |
| `fault-overhead` (0.1.0, another machine) | Time added to a row-local job when one of 16 workers is 10x slower | | 4.8% |
| | When one of 10 workers, the coordinator and a store node are killed in a 3-minute job | | 1.9% (1.6 to 4.1%) |

### The first job on new processes

The same commit and machine. Each run starts a new cluster and a new Spark JVM. Neither start is timed, and our nodes run their
[sample queries](../docs/deployment.md) while the inputs are copied to the store. The geometric mean is 3.2x.

```sh
bin/stagewrite cluster start --directory "$directory" --stores 1 --coordinators 1 --workers 1 && source "$directory/cluster.env"
java -cp 'benchmarks/target/classes:benchmarks/target/lib/*' dev.stagewrite.benchmarks.SuiteBenchmark \
  --deployed --warm-ups 0 --runs 1 --queries q5
```

| Query | Stagewrite, s | Comet, s | Speedup |
|---|---|---|---|
| q5 | 2.98 (2.97 to 4.45) | 11.5 (10.8 to 14.7) | 3.9x |
| q6 | 1.92 (1.84 to 3.00) | 4.19 (3.73 to 6.72) | 2.2x |
| q18 | 4.00 (3.48 to 5.42) | 18.7 (14.6 to 21.0) | 4.7x |
| `top_customers`, `--scale 0.2` | 2.50 (1.45 to 2.95) | 6.99 (3.94 to 7.57) | 2.8x |

## The exchange encoder

`bin/benchmark exchange --partitions 64,4800 --runs 9`, with `--input` and `--sql` for the last two rows. Medians, in CPU nanoseconds or bytes for
each row, with 64 and with 4,800 partitions. The machine was loaded, and repeated measurements differ by up to 30%.

| Rows | Query alone | Query and write | Read | Stored bytes | Decoded bytes |
|---|---|---|---|---|---|
| Three numbers | 10; 10 | 45; 63 | 9; 5 | 7.5; 7.6 | 20 |
| TPC-H `lineitem` | 101; 87 | 510; 780 | 81; 107 | 26.6; 28.9 | 186 |
| The nine columns of `deduplicate_unordered` | 49; 46 | 266; 371 | 48; 44 | 18.8; 21.3 | 102 |

## The bundled store (0.1.0)

`bin/benchmark store`, five runs; the servers have 8 cores and the client 4. The bundled store and SeaweedFS 4.18 are three processes with three
copies; SeaweedFS does not fsync. MinIO 2025-01-20 is four processes with erasure coding. The bundled store gets 50 s more warm-up: a
fresh one did 6,935 small PUTs a second. The 36 MB rows use `x-stagewrite-cache: bypass`, as data files do.

| Measure | Bundled store | MinIO | SeaweedFS |
|---|---|---|---|
| 1 KB conditional PUT/s | 20,183 (19,214 to 21,956) | 828 (718 to 893) | 3,100 (2,502 to 3,349) |
| 1 KB GET/s | 47,970 (26,988 to 52,247) | 4,888 (3,769 to 5,026) | 15,314 (13,531 to 17,476) |
| 36 MB PUT, CPU s/GB | 2.18 (2.05 to 2.26) | 5.19 (4.68 to 5.74) | 20.2 (17.6 to 26.4) |
| 36 MB GET, CPU s/GB | 0.59 (0.55 to 0.93) | 1.87 (1.50 to 2.09) | 1.64 (1.47 to 1.70) |

From 3 to 30 nodes, throughput grows 7.3 to 9.3 times. The longest write took 0.92 s with a leader killed, and 1.56 s with one paused.

## The Spark connector (0.1.0)

| Benchmark | Connector | Iceberg's writer |
|---|---|---|
| The reference job | 17.5 s (16.9 to 18.8) | 22.3 s (21.2 to 22.8) |
| `spark-driver-memory --tasks 250000`: live heap above Spark's own 481 MB; one run, loaded | 115 MB | 1.9 GB (extrapolated from 25,000 tasks) |
