# The suites on separate machines

[The record of 0.2.0](earlier-figures.md#separate-machines) has the figures.

| Measure | Target | Measured |
|---|---|---|
| 16 workers, 32 stores: geometric mean; worst | 1.5x; 1x | 2.3x; 1.4x, on 15 of 16 queries |
| 8 stores | 1.3x; 0.9x | 2.2x; 1.3x, on 12 of 16 queries, most timed once |
| CPU of the unordered aggregate and deduplication, over Comet's | 0.6 | 0.70, a miss; 0.42 |
| Their exchanged bytes | 1 | 1.2, a miss; 0.93 |
| Throughput of a worker at 64 against 16 | 85% | 66 to 80%, a miss; [store-load](store-load.md) has the second design |
| Time added by failures between two stages | 15% | 2% by the medians and 6% by the affected stage, in a job of 2 minutes rather than 3 |

## What the runs changed

The job that deduplicates, joins and partitions took 150 s. Its workers were busy half of the time, because two exchanges of 35 and 39 GB were not proved
reproducible and went to the store three times. With both on the workers' disks, those stages went from 51 and 41 s to 25 and 27 s.

## Discarded runs

- Both engines' idle processes shared each worker's 16 GB. Comet ran short of memory in the two large deduplications, and machines stopped answering during its
  `upsert_with_union`. Ours took 43.9 s there, on earlier code. A script then restarted our idle workers when memory was short, and Comet's `deduplicate_events` went from 251 to 182 s.
- That script at first also deleted Spark's scratch files. This failed one run each of `deduplicate_unordered` and `carrier_on_time_rate`, which were repeated, and
  spoiled one of `shipment_milestones` (74 s).
- Comet's fastest setting for `deduplicate_unordered` on one machine, two partitions for each core, took 75 s with 32 stores and 118 s with 8. With eight partitions it took
  66.7 s cold and 49.8 s warm. The other queries' settings were not tuned on the cluster. In a first pass with other settings, Comet took 42.1 s for
  `events_with_shipments`, 7.6 s for `carrier_on_time_rate` and 5.4 s for `undelivered_shipments`. Against those, the ratios would be 1.5, 1.2 and 1.5.
- In the second run with failures, one of the two workers was killed 37 s early.

## Open

- A cancelled attempt that waits for an upload keeps its slot. Beside a full store node, a worker therefore killed its engine process, which cost time only.
- A profile can omit a batch's rows: one showed 968,620,993 for a stage that wrote 973,865,426.
