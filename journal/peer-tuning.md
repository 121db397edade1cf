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

## The suites

[Variants](../benchmarks/src/main/resources/peers/variants.properties) of Comet's session settings ran once or twice each at scale 1, in three
concurrent benchmarks on disjoint cores. Differences under 15% are noise, so some
[choices](../benchmarks/src/main/resources/peers/fastest-variants.properties) are arbitrary. Only some combinations were tried.

| Variant | Seconds without and with it | Kept for |
|---|---|---|
| `native-json` | `temperature_alerts`: 32.6 at scale 0.4; 13.8 at scale 1 | That query |
| `bloom-filters` | q17 3.7, 1.2; q7 4.7, 2.0; q9 4.2, 3.2; but q5 3.7, 7.8 and q8 2.4, 4.6 | Four queries |
| `hash-joins`, which lifts the size limit of forced hash joins | q3 2.5, 1.8; `changes_since_yesterday` 20.0, 14.4; but `events_with_shipments` 38, 44, with 7.5 GB of output instead of 2.2 | Seven queries |
| `broadcasts` | q19 1.2, 1.1; but q9 4.2, 5.9 | Five queries |
| `large-batches` and `no-ansi` | `aggregate_unordered` 31.8, 27.1; `deduplicate_unordered` 83, 72 | All |
| `p2` instead of `p8` | `deduplicate_unordered` 72, 56; `shipment_milestones` 37, 30; `deduplicate_events` fails | Most |
| `p32` instead of `p2` | `partitions_2526` at scale 0.4: 34, 17 | That query |
| `jvm-window` and `large-batches` | `upsert_with_union` at scale 0.4: 72, 58 | Deduplications |
| `group-limit` | `latest_container_events` 45 or more, 35; but `upsert_with_union` at scale 0.4 72, 119 | The first |
| `zstd-shuffle`, `row-filters`, `skip-partial`, `large-splits` | No gain; `row-filters` doubles q6 | None |

In `shipment_milestones`, `max_by` of a string makes Comet fall back to Spark's sort aggregate. The query was not rewritten for it.

### Trino

Trino 476 passed the result check of all 35 queries at scale 0.01. It rounds averages and quotients of decimals to their scale, so its SQL uses doubles there.
Its only tuning is eight writers from the start, and no statistics on write. One trial at scale 1 selected the queries of the final series:
all of TPC-H, and the three nightly aggregates of one table. The others:

| Query | Trino, s | Comet's fastest trial, s |
|---|---|---|
| `temperature_alerts` | 30.3 | 13.3 |
| `priced_deliveries` | 19.1 | 10.1 |
| `monthly_statements` | 12.7 | 6.9 |
| `shipment_milestones` | 88.0 | 29.9 |
| `carrier_on_time_rate` | 7.9 | 4.0 |
| `undelivered_shipments` | 3.9 | 2.5 |
| `events_with_shipments` | 108.8 | 25.2 |
| `changes_since_yesterday` | Unknown: the trial reached its timeout first | 14.4 |
| Both deduplications | `TopNRankingOperator` exceeds 40 GB, with spilling enabled | 130 for the upsert |

These were first runs. The three aggregates were up to a third faster in the final series, so a warm Trino may equal Comet in `undelivered_shipments`.

### Why Comet's process ended

The logs of the first failures were lost, and none recurred with one benchmark on a machine of 125 GB. Three causes were found:

| Cause | Evidence | Change |
|---|---|---|
| Disk, the likely cause in the nightly suite | `System.gc()` did not release a write's shuffle files until after the next write: 13 GB at scale 0.4. Two such benchmarks, each with three store nodes, had shared 74 GB | The peer deletes them after its clock stops |
| Process memory, the likely cause in `partitions_2526` | 26 GB resident with 10 GB off heap; the failures were on a machine of 32 GB | `p32`, so a task has fewer open files |
| The native sort's memory | `Additional allocation failed for ExternalSorterMerge`, with `p2` or `group-limit` | The two nightly deduplications use `p8` |
