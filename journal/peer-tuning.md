# Tuning the peers

The peers are Spark 4.1.3 with Iceberg 1.12.0, and Spark with Comet 1.2.0 and Iceberg 1.11.0. Each is one warm JVM in local mode.
Comet's native scan and writer work against the bundled store, and each run asserts `CometIcebergWrite` in its plan.

## Settings tried

`invoice_lines`, 8 files, 8 cores of a shared machine, with one or two timed runs each. Only the dictionary limit was outside the noise.

| Change | Comet, CPU s | Spark, CPU s | Output MB (Comet; Spark) | Kept |
|---|---|---|---|---|
| zstd 1, splits of 192 MB | 37.6 | 83, 70 | 296; 297 | yes |
| zstd 3 | 37.6 | | 292 | no |
| `spark.comet.batchSize=32768` | 40.0 | | 296 | no |
| Splits of 128 MB | 36.5 | | 297 | no |
| `page-row-limit=200000` | 37.3 | | 291 | no |
| `dict-size-bytes=32768` | 31.6 | 61, 48 | 291; 293 | yes |
| The same with v2 pages | | 61, 51 | 266 (Spark) | no: not faster, and Comet's native writer refuses them |

Set without a comparison: the parallel collector, 24 GB of heap, 24 GB off heap for Comet, 64 shuffle partitions, and fanout
writers with no distribution, which avoids a shuffle for the partitioned table. The two shuffle queries were not tuned separately.
The peers use only the first store node's endpoint.

## Results

```sh
bin/benchmark reference --stores 1 --peers-only --peers spark,comet,connector --query QUERY
```

32 files (5.1 GB) through one store node, on 8 cores of a 32-core AMD EPYC VM. Wall seconds of each timed run, in order, after one warm-up.
Up to three benchmarks ran at once on disjoint cores. The first `invoice_lines` round overlapped most with the others, and is the slowest
for every engine; a benchmark that runs alone is the better basis for a ratio. The Spark and Comet figures of the last three queries come from
separate machines.

| Query | Spark | Comet | Median CPU s (Spark; Comet) | Output MB (Spark; Comet) |
|---|---|---|---|---|
| `invoice_lines` | 28.6, 23.6, 20.1 | 13.1, 9.0, 8.9 | 172; 65 | 1,171; 1,167 |
| `invoice_lines_by_day` | 31.5, 31.3, 30.2 | 10.9, 10.3, 11.3 | 227; 81 | 1,171; 1,167 |
| `shipment_totals` | 23.7, 20.1, 19.2 | 8.7, 8.4, 9.1 | 142; 54 | 590; 512 |
| `latest_events` | 45.4, 41.2, 42.4 | 33.0, 31.9, 29.1 | 306; 232 | 751; 727 |

## What failed

S3A 3.4.2 needs the AWS SDK's Apache 4 client, and Iceberg 1.12 the Apache 5 client. Neither release of `iceberg-aws-bundle` has both, so
the peer adds `apache-client` at the bundle's SDK version.
