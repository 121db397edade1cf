# The merge stage

## Problem

Every consumer read every producer, so an exchange had at most 9,600 producers. At 40 TB that gave scan batches of 4.2 GB and consumers of 3 GB, in one or two
rounds. A lost worker repeated minutes of work in every earlier stage. `top_customers` had 16,384 partitions for 1.7 GB, because the count followed the input,
and it exhausted an 8 GB heap.

## Candidates

| | Method |
|---|---|
| Direct | The old exchange, with objects on the workers' disks |
| Merge stage | Merge batches combine a coarse partition of a range of producers into a replicated object |
| Background copy | A worker keeps serving its objects and copies them to the store meanwhile. Commit 017c79b3, removed in ea516240 |

The third is half of "merge on the worker". The other half, combining a worker's objects by partition, was not built. It changes the number of reads,
which is calculated below, and adds disk work, so the prototype's times are a lower bound.

The job joins 20 million rows, 30% of them with one key, to 8 million, and then aggregates; 1.7 GB pass through three exchanges. It ran on 6 workers of one slot
with batches of 12 MB, one store node and a shared, heavily loaded machine. The variants alternated three times. Every result had DuckDB's checksum.
Cells are seconds; workers' CPU seconds; recomputed batches.

| Fault | Direct | Merge stage | Background copy |
|---|---|---|---|
| None | 6.4-7.6; 36-42 | 9.1-10.0; 52-55 | 6.8-8.5; 41-45 |
| 30 ms for each store request | 6.8-8.0; 35-37 | 8.8-10.1; 49-51 | 7.4-8.2; 39-41 |
| SIGKILL every 3 s | 9.2-11.2; 52-57; 44-58 | 11.0-11.6; 65-69; 12-14 | 7.3-9.4; 41-49; 2-4 |
| Half killed at 60% of the last stage | 10.6-12.2; 68-72; 57-94 | 9.1-9.7; 53-56; 0 | 7.8-8.5; 47-50; 0 |
| Written to the store, MB | 50 | 1,028 | 1,704 |

**At this size the background copy is faster than the merge stage in every row.** The merge costs 40% more CPU than the direct exchange, part of it for zstd, which the
other two skip on loopback. The choice rests on the shape of large jobs instead. For `events_with_shipments`, with consumers of about 320 MB (calculated):

| | 40 TB on 600 workers | 400 TB on 6,000 |
|---|---|---|
| Direct: a consumer's reads | 97,000 of 3 KB | 970,000 of 0.3 KB |
| On the worker, one object for the whole stage | 1,200 of 260 KB | 12,000 of 27 KB |
| On the worker, objects of 1 GB that can be copied while the stage runs | 15,000 of 21 KB | 150,000 of 2 KB |
| Merge stage (from `dry-run --stages`) | 94 of 3.3 MB | 371 of 0.8 MB |

A worker cannot both copy early and leave few objects, and its index grows with workers times consumers. So large exchanges are merged, and small ones stay direct.
Background copies might still pay between about 50 and 500 GB, where a job lasts minutes. That needs a measurement on real links.

## Decisions

- **The merge is an ordinary stage.** Records, digests, generations and release apply unchanged. Consumers depend only on it, and a stage without batches already
  passes its sources on, so the direct case needed no new rule.
- **It starts after the last producer.** A record for each range would let it overlap the producers and free their disks sooner. But a grid fixed from the first
  producers gives a later hot key one huge batch, and exact sizes need a record for each range, which rule 12 lacks. `model/merge.pml` allows the earlier start
  and release. Only recomputation is by range so far.
- **Merge batches are ordered by range of producers.** Ordered by partition, their records would form index groups as producers' do, but every producer would be
  needed until the stage's end. Instead merged output has no index, and a consumer reads its few fragment records.
- **The threshold is 500 GB.** Without failures a merge never pays until direct reads become small. Its price on the bundled store is the replication of the whole
  exchange, which has not been measured on real links.
- **Coarse counts come from the estimate, fine counts from the measurement.** A count chosen by each producer would need readers to filter at mixed granularities.
  An estimate that is too low leaves partitions above 320 MB, which triggers the merge.
- **Stage records are packed.** 48,000 batches are 10 MB of JSON, and every worker holds the record.

## What failed

- The first comparison measured nothing: the disk had under 16 GiB free, so every variant fell back to the store.
- Merge batches reached 566 MB, because both producer groups and partitions round. A batch above 1.4 times its target is now divided by producers.
- Planning 400 TB exhausted a 4 GB heap in the simulation of seven batch sizes, which is now skipped above 50,000 batches.
- On 24 one-core workers and 10 store nodes, a job of 21 GB took 94 s direct, and 313 s with `size-scale=50`, with the same checksum. The scale gave it 12,380 merge batches
  of 1.4 MB, and each read a range of one index table, which overloaded that object's three nodes. Tables are now stored in shards of 256 KiB, which a worker caches.
  That run has not been repeated.

## Plans at 40 and 400 TB

These are decisions from synthetic records of the estimated sizes, with default options and ids that do not order the input. No batch ran.
The commands are `dry-run --unordered-ids --stages`, and the same with `--files 2500000 --slots 48000`.

| Query and input | Merge batches | Consumers | Largest batch | Objects that a consumer reads | Live heap after a stage |
|---|---|---|---|---|---|
| `events_with_shipments`, 40 TB | 57,675 | 48,000 | 480 MB | 94 | 116 MB |
| `deduplicate_events`, 40 TB | 73,419 and 38,160 | 67,200 and 83,334 | 480 MB | 83 and 50 | 142 MB |
| `top_customers`, 40 TB | 149 | 185 | 480 MB | 88 | 61 MB |
| `events_with_shipments`, 400 TB | 528,000 | 480,000 | 480 MB | 371 | 452 MB |

All 13 nightly queries were planned and decided at 40 TB in a heap of 2 GB, with no batch above 480 MB. The 400 TB query had 8 GB; it planned in 53 s, and its
longest decision took 14 s. The scheduler's memory is not included.

On one loaded machine, with one worker of 8 slots and a heap of 3 GB, `top_customers` ran with its sizes chosen for 4,800 slots. It took 33 s with 9,600 producers
of 9,000 rows, and 105 s with 83,334 producers of 100 rows. Both results had DuckDB's checksum.
