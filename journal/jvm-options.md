# Huge pages, collector sizes and compiler tiers

## Problem

In a profile of `events_with_shipments`, page faults in the JVM's own threads took 5.5% of the worker. Each young collection copied 100 to 200 MB of live buffers in about 30 ms.
In short jobs, the compilers took about 60% of the coordinator's planning process.

All runs are at scale 0.2, with one worker of 8 slots on 8 vCPUs (AMD EPYC) and alternating clusters. Every result was checked. The host took between none and half of the cores, so compare only within a row.
The figures are median CPU seconds, with the range.

## Huge pages for the worker

They had shown no gain before there were [joins on the heap](heap-join.md) ([main-job-pipeline.md](main-job-pipeline.md)). A worker now requests them, as a store node does.

| Query | Runs | Without | With |
|---|---|---|---|
| `events_with_shipments`, quiet host | 4 | 22.5 (21.6 to 22.9) | 21.2 (20.3 to 21.5) |
| The same, wall seconds | 4 | 3.55 (3.28 to 3.71) | 3.28 (3.26 to 3.36) |
| `events_with_shipments`, loaded host | 3 | 28.1 (25.4 to 28.8) | 26.7 (24.0 to 27.7) |
| `invoice_lines` | 4 | 11.0 (10.1 to 12.4) | 10.9 (10.0 to 13.0) |
| `invoice_lines`, quiet host | 5 | 8.17 (7.25 to 8.64) | 7.94 (7.26 to 8.49) |
| `changes_since_yesterday` | 5 | 7.98 (7.54 to 8.65) | 7.87 (7.58 to 8.37) |
| `carrier_on_time_rate` | 5 | 5.30 (5.05 to 8.05) | 5.66 (4.85 to 7.71) |
| `quality_summary` | 5 | 2.41 (2.38 to 2.76) | 2.44 (2.21 to 2.47) |

Only the first query's gain is outside the noise. I expected shorter collections, but their pauses added up to 2.3 s against 2.1 s in the quiet series.

## What failed

| Option | Result |
|---|---|
| `-XX:+AlwaysTenure` for the worker | `events_with_shipments` had 26 collections in place of 54, but the same pauses in total and 22.5 CPU s in both cases |
| `-XX:NewRatio=1` for the worker | It had 38 collections, with longer pauses in total, and 23.3 CPU s |
| `-XX:TieredStopAtLevel=1` for the coordinator | The geometric mean of five queries fell from 3.44 to 3.17 CPU s. But AES-GCM ran at 28 to 30 MB/s in place of 4,000 to 4,400, in a loop over records of 16 KB |

The last option would therefore slow a coordinator that uses TLS, which reads footers at 85 MB/s for a large input ([planning-time.md](planning-time.md)) and serves query results. The benchmarks use no TLS, and would hide that.
