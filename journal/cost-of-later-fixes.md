# What the fixes of 0.5.0 cost in speed

Commit 883dc210 and the fixed code ran alternately, three times each, on an otherwise idle machine of 32 AMD EPYC cores. The fixes were timed together, not one by one.
Both runs predate the corrections that followed the independent tests of these fixes.

`bin/benchmark suite --scale 0.2 --stores 1 --cores 24 --engines stagewrite --queries nightly,invoice_lines --runs 1`, against 44a405b4:

| Seconds | 883dc210 | Fixed |
|---|---|---|
| 13 nightly queries, geometric mean | 0.773, 0.832, 0.701 | 0.785, 0.664, 0.792 |
| `invoice_lines` | 0.99, 0.92, 0.70 | 0.86, 1.00, 0.80 |
| `shipment_milestones` | 0.80, 0.90, 0.81 | 1.08, 0.82, 1.01 |
| `events_with_shipments` | 1.42, 1.31, 1.33 | 1.70, 1.35, 1.57 |

The mean is within the noise. The last two queries were slower in two runs of three. That is not explained, and needs more runs.

`bin/benchmark store --stores stagewrite --jit-seconds 15 --runs 1 --seconds 3`, against 5aeda374:

| Three nodes | 883dc210 | Fixed |
|---|---|---|
| PUT of 1 KB, thousands a second | 15.0, 18.2, 19.2 | 19.7, 15.9, 18.6 |
| GET of 1 KB, thousands a second | 52.2, 54.4, 52.2 | 52.7, 52.9, 51.8 |
| PUT of 36 MB, MB/s | 1,064, 1,017, 1,081 | 1,113, 1,168, 1,105 |
| GET of 36 MB, MB/s | 3,110, 3,099, 3,308 | 3,196, 3,019, 3,313 |
| Longest write with a leader killed, ms | 1,039, 1,055, 998 | 1,042, 1,087, 1,087 |

Not timed: commits with checks or deletion vectors, JDBC writes, TPC-H, and anything on separate machines.
